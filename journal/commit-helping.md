# Writers that cannot reach each other share log entries

**Problem.** A node that could not forward needed a log entry of its own, and a winner paused so that the others got their turn. The latency grew with the number of writers: with
all links of 24 nodes cut, 9% of the appends got 503. [Eight variants of the pauses](bugs/commits/writes-fail-when-links-of-many-nodes-are-cut.md) had failed. The pause also
counted each writer of the last 16 entries, so a successor yielded to a dead committer for up to 900 ms after each entry.

**Design.** A waiting writer posts its commands in the store, and one writer puts all posts into the next entry. [The protocol](../docs/format/catalog.md#helping) has the rules. A committer
now yields only to a writer that has a post, so to one that is waiting. The pauses, the count of competitors and the call that asked for a turn are gone.

## Order without a clock

A command that got 503 must not follow a write that began later. A forwarded command is confirmed by its call before each put, but a post cannot be, and its put can arrive at any time.

| Option | Verdict |
| --- | --- |
| Any later entry may take a post | Unsafe: a late post follows later writes. |
| A post is valid for one entry only | Necessary, but not enough. A call can end, and a later one can post for the same entry, so the order within the entry matters. |
| Order the posts by the store's timestamps | S3 has whole seconds, and a late put gets a late time. |
| A ticket from a put and a listing, as in the bakery algorithm | Safe, but it adds two requests in sequence, and every entry would have to list the inbox. |
| The committer publishes a proposal, and the writers confirm it through the store | Safe, but each round takes two more puts, and a dead writer delays it. |
| Post only a call that began before the last entry was created | Chosen. All such calls were running at that creation, so any order is valid. A probe that missed the entry is the proof, and a waiting writer probes anyway. |

The price is that a new call waits for one entry before it can be posted, so a commit takes two or three rounds. The collector's own commands need no such wait, because
they come last. The exception is a posted write that becomes pending: it takes effect later, so younger commands wait for the next entry and its check for abandoned writes.

## Who puts

If all 64 writers read all posts and raced, a round would take 4,000 reads and 64 conditional puts. So the writer with the lowest hash collects, and the others take over after a timeout.
Two writers need no round: each puts as soon as the other has written, which saves a post and a read on a distant store.

## Results

The slowest commit in simulated time, with the latency of S3, all links cut and two closed-loop clients a node. The runs take 300 s, and 40 s with 64 nodes. The new figures
are from the first working version, before the faster detection below.

| Nodes | Pauses, s | Helping, s |
| --- | --- | --- |
| 2 | 0.9 | 0.97 |
| 3 | 1.2 | 1.13 |
| 5 | 2.2 | 1.20 |
| 8 | 2.7 to 3.1 | 1.51 |
| 24 | 6.9 | 1.73 |
| 64 | Not run | 2.12 |

A round of 64 writers takes about 330 ms. With 24 real nodes whose links are cut, all 1,085 appends of one run succeeded, and the slowest took 1.45 s.

**Cost.** A waiting writer lists the inbox and probes the log, each up to 40 times a second. A committer whose puts follow each other lists the inbox up to five times a second, in place of
its former pause of four puts in every 600 ms. At one commit a second, nothing is added.

## What failed

- **Wrong guess:** that the yield would be the slow part on a distant store. A committer without pauses writes twice as many entries, so a cut-off node was further behind, and spent 1.4 s
  on a search for the head. It now reads 24 more entries at once before it searches, and syncs only the last one. Its gap check also searched where one read was enough.
- At the start of a partition of 64 nodes, a sender tried one undetected successor after another, for half a second each. The failure detector now pings all peers once two have failed together.
- The losers of an entry waited for their own put to be rejected. A put now ends as soon as the node has read another writer's entry.

## Open

- A write that becomes pending needs a second commit for its release if no index node is reachable. With 64 writers and the simulator's small scan budget, such writes missed their deadline at the start of a partition.
- Two nodes without a link, 150 ms from a store whose puts take three round trips: [one can still miss its deadline](bugs/commits/cut-off-node-starves-behind-busy-committer.md).

## Checks

`posted_delete_takes_effect_before_an_append_that_began_after_its_call` loses rows if a call may be posted without the proof that it began before the last entry.
None of 2,100 fresh seeds of the simulator failed, 600 of them with a small scan budget. `vlake-bench commits` with 64 writers and S3 latency reached 99.2 of 100 commits a second,
with a median of 211 ms and a p99 of 381 ms, in one run of a development build.

## When a writer posts and puts

| A writer | Does |
| --- | --- |
| Puts entries less than 600 ms apart | It lists the inbox beside them, at most every 200 ms. |
| Has listed a post, or has lost an entry (two if it reaches all its peers), or does not reach all its peers and did not write entry N | It posts. |
| Finds only posts of the writer of entry N | It puts at once, so two writers take turns. |
| Finds other posts | It waits until their writers have posted for N+1, for at most three puts (300 to 900 ms). |
| Then has the lowest hash among the writers of those posts | It reads them, and puts N+1 with up to 256 of their commands before its own. A drop ranks first. |
| Sees no entry after that wait and as long again (at least 500 ms), has waited for a quarter of the time that a call had left, or is two puts from a deadline | It does the same. |
