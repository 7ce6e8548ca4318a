# Commits on a saturated store

**Partly superseded.** Commits are still forwarded, but [other rules](#what-has-replaced-these-rules) handle a late or unreachable committer.

**Problem.** A submitter forwards its commit to one ingest node, and commits directly after 1 s without an answer. A bulk load
saturates MinIO, so a put of a log entry takes about a second. All submitters then time out together and race for the same key,
whose lock serializes their puts. The committer gets slower, and the next forwarded commit times out too.

| Option | Verdict |
| --- | --- |
| A longer fixed timeout | Breaks the 3 s bound of a commit when the committer is paused |
| Wait while the log advances | Another node's direct commits advance it too, so a committer without a store would block its submitters |
| Scale the timeout by the latency of forwarded commits | A slow committer would raise its own timeout |
| Scale it by the duration of the node's last direct commit | Built first. A direct commit that finds its command already in the log is fast, and reset the timeout |
| Extend it by 4 times the last direct commit that took over 1 s, for 30 s, while the committer stays reachable | Built second. A race makes direct commits slow, which ends the race |

## Results

In simulated time, with puts of 1.2 s that hold a lock, 40 nodes make 1,200 commits with 105 puts in 49 s. Without the extension
they need 1,251 puts and 90 s.

On MinIO the gain is smaller. 100M rows through 40 nodes, with all 2,000 appends in flight, one run each:

| | Timeouts of forwarded commits | Lost puts | Mean commit | Slowest loader |
| --- | --- | --- | --- | --- |
| Fixed timeout | 1,910 | 803 | 6.5 s | 51 s |
| Extended | 1,328 | 423 | 7.1 s | 55 s |

That burst is over in 30 s, and a node learns only after its first slow direct commit, so most commits time out in both runs. The
load is no faster. The first version had 3,992 timeouts in the first 19,000 commits of a billion rows; the chosen one was not
run at that size.

**A wrong guess.** Five of those 40 loaders gave up, and I blamed the race. Their errors were mostly failed puts of data files:
MinIO answered 429, as I had set `MINIO_API_REQUESTS_MAX=2000`, which it seems to divide among its 64 nodes. With a higher limit no loader
gave up, with either timeout. So the earlier collapse, on 40 machines that ran both MinIO and the loaders, was not reproduced.
| The same, but only if a small put of the sender takes over 250 ms at the timeout | Chosen. It costs one put for each commit that times out within those 30 s |

Without the last condition, the simulator blocked a healthy node's write for 3 to 11 s in about one seed of 2,500. A slow
commit also follows the node's own pause or outage, and a committer that has lost the store still answers pings. So the past
does not tell a saturated store from a slow committer, and the sender has to measure the store now. The threshold is checked
in simulated time only.

## One limit for all attempts

Once a sender waited up to 2 s for a committer that stores entries, simulator seed 39003909 blocked a delete for 3.5 s. Its first
attempt was delayed for 1.5 s and came back stale, because a checkpoint had passed, and its second was lost. Each had its own
timeout. Now all attempts share 2 s, which was the worst case of two attempts before.

## One rule in place of three

The progress call, the remembered slow commit and the shared 2 s are gone. A sender now hedges after a third of the time until its
deadline, or two thirds if the log has advanced, and only once a small put of its own fits three times into the time that has
passed. When the committer becomes unreachable, the sender goes to its successor at once and does not race. The simulated tests
of the earlier rules pass, among them the 40 nodes with puts of 1.2 s.

Two wrong guesses:

- I counted two puts for a healthy committer and forgot its pause. In the simulator's overload test one commit hedged, the
  race slowed the rest, and writes ended with 503. The rule counts the pause now.
- The turns below first applied to every competitor. On a saturated MinIO, one hedge made the committer pause after each entry,
  which made further commits hedge: 75 lost puts in 15 s with 40 clients. A connected competitor is waiting for the committer
  too, so it gets no turn now. Together with the second third, that gave 0 lost puts in two runs; I did not time the two apart.

## Nodes that cannot forward

With one node paused and the peer links split, writes had taken 3.1 and 3.9 s, once. The cause is the fairness rule. A committer
paused once in 600 ms, and all others competed for that one gap, so the wait had a geometric tail with steps of 0.7 s.
The slowest commit of 300 simulated seconds, with S3 latency, two closed-loop clients a node and all links cut:

| Pause | 2 nodes | 3 nodes | 5 nodes | 8 nodes |
| --- | --- | --- | --- | --- |
| One gap in 600 ms | | | 8.1 s | |
| After each entry, a gap for each writer since the node's previous entry | 2.0 s | 2.8 s | 2.5 s | 2.9 s |
| After each entry, a gap for each other writer of the last 16 entries (chosen) | 0.9 s | 1.2 s | 2.2 s | 2.7 s |

The second rule let a node that won twice begin another 600 ms. The price of the third is the number of entries during a
partition: with 5 nodes, 1,551 in place of 6,596. Each entry still holds up to 256 commits.

## A lost reply

A log put waited 2 s for its timeout. It is now sent again after 200 ms more than the fastest recent put, or three usual puts if
that is later. Both have the same content, so it does not matter which one is stored.

## What has replaced these rules

[A claim of the committer's role](committer-hand-over.md) has replaced the extended wait and the forwarding to the last writer, and [helping](commit-helping.md) the pauses.
