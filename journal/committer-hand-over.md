# The committer's role moves with the log

**Problem.** A committer that was slow but alive kept its role. With MinIO 60 ms away and the committer's requests taking 350 ms, 8 to 11 of 240 appends on healthy
nodes got 503 at c75ed3f, and their median rose from 0.76 to 1.7 s. With the committer stopped 80% of the time, 6 to 9 did. A committer that was stopped
throughout caused none, because all nodes then agreed on a successor. An independent tester (a model) found this, and measured these figures.

Each write waited for the committer, hedged with a direct commit, and raced with the other hedges. Every wait was a multiple of a put's duration, and
each entry of the slow committer extended it.

| Option | Verdict |
| --- | --- |
| Tune the hedge's timers | [Earlier attempts](bugs/commits/cut-off-node-starves-behind-busy-committer.md) only moved the failures between nodes. |
| Each sender avoids a committer for 30 s after a hedge | A prototype's: two of seven runs had no failure, and five had 18 to 56. The senders probably chose different committers. |
| The committer announces that its puts are slow | Not built. It cannot tell its own slowness from the store's without the others' figures, and a stalled process reports late. |
| A hedge goes to the next node in the ranking | Not built. It saves one race, but adds a second timeout when that node is slow too. |
| The node whose hedge wins an entry claims the role for 30 s | Chosen. The log orders the claims, so the decision is shared. The winner has just been faster than the committer, whatever the cause. |

A claim expires so that the role returns to an ingest node, and tables stay spread over the nodes. If the preferred node is still slow, the writes in flight then hedge once more.
The ranking also skips a degraded node, unless over a third of the ingest nodes are impaired.

The claim replaced three rules: a wait that each entry of the committer extended, forwarding to the writer of the newest entry, and the committer's pause in the
hedge's delay. What remains is a state machine without I/O (`commit/forwarding/router.rs`), with one timer. A hedge is never due before three small puts of the sender,
which keeps [a saturated store](commit-forwarding.md) from causing races. On MinIO that test put ends after two of its three requests, so it counts one and a half times.

## Results

The tester's script, with five nodes, 15 appends a second and the slow link. These are development builds on six cores of an overloaded machine, one run a row.

| Code | 503s of 240 | Median, s | Maximum, s |
| --- | --- | --- | --- |
| c75ed3f, the tester's runs | 8 to 11 | 1.7 | Over 3 |
| The hand-over by itself | 0 | 0.79 | 2.09 |
| With [the shorter chain](append-request-chain.md) and [helping](commit-helping.md) | 0 | 0.42 | 1.76 |

## What failed

- The claim first went out in an announcement of its own, just after that of the entry. The losers had begun their next put by then, one of them won and claimed
  again, and 24 senders at 120 ms missed their deadline. The entry and its claim now travel together, and a loser returns its batch before it plans again.

## Open

A sender whose own puts take a second still waits three of them for a failed committer, because it cannot tell that from a saturated store.
`sender_commits_in_time_without_its_committer_if_a_put_takes_a_second` is expected to fail.

## The history check on MinIO

It ran five times with these changes, in development builds on six cores of a machine with a load average of 60 to 90. MinIO and the four nodes were short of CPU: a log put took 130 ms on average.

| Run | Late 503s during a stall | Result |
| --- | --- | --- |
| 1, before the faster detection of a partition | Excused | Two 503s on one node, with no stall. All nodes' requests were late at random, and another node's outgoing calls were cut. |
| 2 and 3 | Excused | Passed |
| 4 and 5 | Not excused | Passed |

The first run had no trace, so its cause is not established. In run 4 an upsert took 2.85 s without any injected fault, while the proxy measured 37 writing requests of over 0.45 s each.
A longer stall of MinIO would therefore fail the check.

## The rules as built

The preferred committer is an ingest node, chosen by rendezvous hashing among those that are reachable, ready and not degraded. A node that wins an entry with a hedge
*claims* the role for 30 s. Every announcement and every reply carries the claim with the highest entry, so all nodes select its holder, and the
replaced committer forwards its own writes too. A new claim ends the hedges of the other nodes, and restarts their timers. The role affects only latency.

A submitter forwards its command again whenever the committer changes. It hedges after a third of the time until its deadline, and takes the first outcome.

## The repeated runs

The tester's four scripts ran five times in a row on a release build, on four cores of a machine with a load average of 50 to 160. All 20 runs passed.

| Script | Result of the five runs |
| --- | --- |
| A slow committer | No 503 in 1,200 appends. Medians of 0.28 to 0.30 s, and a maximum of 1.52 s |
| All links of 24 nodes cut | No 503 in 5,725 appends, and a maximum of 1.48 s |
| A node cut off from a busy committer, at 120 ms | No 503 in 2,069 appends, and a maximum of 2.31 s |
| A late part on a store without MD5 ETags | The append succeeded |

The history check on MinIO should have passed ten times in a row. It ran twice, beside compilers on all cores (a load average of 70 to 120), and **failed both times**, only in `NeverBlocked`.
In one sample MinIO had 3.5 cores, and on an idle machine it uses eight. The other eight runs were not made.

| Run | Late calls | Requests that MinIO stalled for over 0.45 s | Trace |
| --- | --- | --- | --- |
| 1 | 5 | 600 | Each call overlapped 6 to 96 stalled requests, for 38% to 99% of its time, and an injected fault of the store's network. The median write then took 0.8 to 1.8 s, against 0.3 s earlier. |
| 2 | 29 | 1,479 | The five that the report lists began in seconds 137 to 141. The next ten seconds had 648 stalls, and a median write of 2.9 s. |

No single stall was as long as the deadline. A write has five or more requests in sequence, so stalls of 0.5 to 0.9 s suffice.

## The refusals that remain

| Refusal | Why the hand-over and helping do not end it |
| --- | --- |
| A put takes a second, and the committer loses the store | An append needs one put for its file, the time of at least one to see that the committer is late, and one for its own entry. That is the whole deadline, with any timer. Only a delete could be saved. |
| A node is cut off, 150 ms from MinIO | The deadline is 19 round trips. The node needs a probe, its file, its post, up to two puts until the committer yields, its reads and its own put, and a put of a post or an entry takes three. The script had 1, 5 and 41 late appends of about 411 in three runs. A post in one conditional request would save two round trips, and was not built. |
| A fifth of the messages is lost | [Another cause](bugs/commits/writes-miss-deadline-on-lossy-network.md): the nodes' views differ, and a lost answer makes a pending write look abandoned, whose release takes an entry of its own. |
