# Dividing the memory limit

**Problem.** `--memory-limit` must bound the peak resident set of a process that ingests, builds and searches at once.

**Choice.** Each kind of work has its own budget (`MemoryPlan` in `vlake-node`). One shared budget would waste less, but
its queue would make an append wait behind a rebuild. The cost is that a node with all roles and 512 MiB keeps only about
100 MiB for the index, and searches of a larger one are slow without `--cache-dir`.

**Method.** One node with all roles on 20 cores and no disk cache. It ingests 800,000 rows of 64 dimensions with 32
commits in flight and rebuilds; then `wrk` sends each kind of search for 4 s. The peak is `VmHWM`, reset between steps.
The index does not fit, so searches wait for the store and pile up.

| Step | 256 MiB, budgets alone | With the two bounds below | 512 MiB, budgets alone | With the two bounds |
| --- | --- | --- | --- | --- |
| Ingest and rebuild | 160 | 177 | 394 | 415 |
| 1,500 connections, `k` = 10 | **281** | 179 | 475 | 387 |
| 200 connections, `k` = 1,000 | **285** | 157 | **539** | 382 |
| The same with the vector column | **295** | 139 | **520** | 385 |
| 200 connections, `exact`; `rescore` | 239; 236 | 159; 181 | 415; 466 | 384; 413 |
| A delete of 1,000,000 ids | 236 | 194 | 445 | 419 |

The wrong guess was that searches hold little memory. Each one that waits keeps its candidates, and the engine admitted
16,384 of them. Two bounds fixed it: one search in flight for each 2 MiB of the limit, with 429 beyond, and a budget in
which large searches and batches wait for their results' memory. Small searches take no reservation, so they never queue
behind a large one. The two binaries also differ by other commits.

**Not bounded.** Tombstones are part of a snapshot, and the size of a returned column is estimated at 4 KiB, so many
millions of unfolded deletes, or very large column values, can exceed a small limit.
