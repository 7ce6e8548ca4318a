# No task that grows with the table

## Problem

An audit of 0.1.0 at 4 and 30 billion rows of 768 dimensions found work that failed and repeated without end.

| Work | Size | What ended it |
| --- | --- | --- |
| A merge of deltas | Up to 169 GB | 10,000 parts of 8 MiB, or the fence after 10 minutes |
| A rebuild's merge pass | 256 objects at any size: 185 GB each at 30 billion rows | The same limit of parts |
| The load of a folded shard | 3.5 GB, and 256 shards at once | A fixed timeout of 120 s |
| `verify` | 18 hours in one request | Any proxy |

## Merges

Larger parts alone would have let these objects be written. But a crash would lose hours, and a task would outlast the stall timeout.
So a merge writes at most 8 GiB. A delta of over half of that is full: it is not merged, and does not count against the limit of deltas.
The results of the real policy, over one fold round of commits with 1,000 rows:

| Rows | Most deltas, before | After | Bytes written for each byte added, before | After |
| --- | --- | --- | --- | --- |
| 100 million | 23 | 24 | 22.5 | 22.6 |
| 4 billion | 59 | 111 | 23.0 | 22.7 |
| 30 billion | 99 | 538 | 22.6 | 22.9 |

The figures before assume that every merge succeeds.

The audit proposed smaller groups of spills for the rebuild. That cannot work: 71,000 spills must become 1,024, so a group has at
least 70 of them, or 46 GB. Instead a task merges only a range of shards from its group.

## The fence

| Option | Verdict |
| --- | --- |
| A longer grace period | Any fixed one is too short for some store, and delays all garbage |
| A scope for each merge and fold round in the catalog, as builds have | Two more commits for each merge, and rules to abandon them |
| A lease object that GC reads before it raises the fence (chosen) | No commit, and no request for work under 150 s. GC already lists that directory. Safety does not depend on it |

## Tombstones

Two million tombstones rewrote the whole index: 15 times a day if the daily 30 million rows are upserts. Applying them as deletion
vectors would need no rewrite, but every search would then check positions too, and finding them reads the whole index anyway.
So the limit is now 1% of the rows. That is 40 million at 4 billion rows, which two other things could not bear:

- Every checkpoint wrote all tombstones into its root. Old ones now go into chunks, once.
- A commit could rebuild the largest hash table. A table of 2 million ids is now final, so a lookup probes one for each 2 million.

## Wrong guesses

Folds first waited for their turn to announce a shard, each with its own timeout. With an observer that hangs, a round then took
the timeout times the number of shards. The first timeout now ends the pacing for that round.

A rebuild's failure was first cleared by any completed task. A build that runs on one node repeats its first steps after each failure,
so it never reported one. Only progress beyond the best attempt counts now.
