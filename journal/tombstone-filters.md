# Tens of millions of tombstones

**Problem.** A table of 4 billion rows folds at 40 million tombstones. In a prototype's measurement with that many, the median search took 25% longer, and 41 searches stalled for 50 to 217 ms.
A commit rebuilt a hash table of up to 2 million ids on an I/O thread, and a lookup probed 20 such tables.

| Option | Verdict |
| --- | --- |
| Smaller tables alone | Short commits, but 300 probes for each lookup |
| Merge large tables in the background | `apply` is pure, and has no background. Not built |
| One concurrent hash table for all snapshots | The entries of a commit that fails would have to be told from the others. Not built |
| Tables of 131,072 ids behind Bloom filters that all snapshots share | Chosen. A filter only gains bits, so the ids of a later or a failed commit are only false positives |

Each new filter has room for three times the ids so far, and at most 16 million, so 40 million ids have five. They take 2 bytes for each id of their capacity.

With 2,000 deletes of 20,000 ids in one thread, in the test profile on a busy machine, a commit took 1.5 ms at the median, 16 ms at p99 and 34 ms at most. A lookup of a live id took 0.55 µs. One of a deleted id
took 8.9 µs, because it probes up to 128 tables, which is more than before. Such ids are at most a hundredth of that table. The old code was not timed in the same way, and neither were whole searches.

## Tombstones that cannot retire

If the tombstones near their memory limit during a build or a deferred load, the leader reads the ids
of all files, and commits `ResolveTombstones`. For a covered file that is lost or damaged, it takes the positions from a fold.
