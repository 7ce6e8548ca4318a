# Tasks that grow with the table

## Problem

[The first build of 4 billion x 64](time-budget.md) spent 788 of its 1,633 s on 25 million small reads, and built no cell map. Its indexers had 2.5 GiB each.

That entry blamed small buffers, and the arithmetic shows that they were smaller than anyone had assumed. A pool of 2,240 MiB ran 11 tasks of 203 MiB. But it charged the held models and map, about 840 MiB, against the 944 MiB that
spills in memory would leave, although a shared build has none. So each task fell to its floor of a quarter: 50 MiB, with a buffer of 22. That gives about 28,000 spills, a merge of 112 at a time, and reads of 38 KB. The run
measured 49 KB. Two thirds of the pool were idle. The plan had not counted the held memory at all, so each task wrote six spills where it expected one.

## The shuffle

A shard reads each spill, and holds a read of each. With `S` bytes of entries and tasks of `B` bytes, a reader has `B * B / S` for each spill. So the buffer is now `sqrt(S * 1 MiB)`, at least an ordinary task's, and at most what two tasks
on the node allow. A step states the memory that its tasks need, and each node divides its pool for that step.

| Change | Effect on 4 billion x 64 with 2.5 GiB, computed |
| --- | --- |
| Two large tasks in the memory that is really free | 1,860 spills in place of 28,000. With a fan-in that follows the large task, there is no merge pass |
| A spill's marker has its block sizes | No reads of directories, which were two of each three to five reads |
| A source with little memory reads serially: first all of its memory, then three quarters | 3 reads for a shard's part of a spill in place of 6 |
| `partition` has at most 4 tasks a node, and a sample has sections of 2 MiB so that one task occupies all threads | 790,000 reads in `branch`, in place of 8.4 million |
| After training, a build holds one model and the real size of its map, not two models and an upper bound | A sixth more memory for tasks |

| Reads, in millions | The run | 2.5 GiB, computed | 16 GiB, computed |
| --- | --- | --- | --- |
| `branch` | 8.4 | 0.8 | 0.7 |
| `cells` | No map | 1.8 | 0.8 |
| `merge` | 12 | 0 | 0 |
| `finish` | 5 | 5.3 | 0.8 |

Half of a node's large tasks encode at once, so the others upload meanwhile, and each has two jobs for each of its threads. More encode if those jobs would have under 8 MiB. A large task first reserves its share of the memory that spills in memory may take. Otherwise it could wait at the head of the
pool's queue for spills whose build waits behind it.

| Rejected | Why |
| --- | --- |
| One task with the whole pool | Half the spills, but the threads are idle for its sort and upload, an estimated 15% |
| A node caches the spills' directory pages for neighboring shards | It needs an order of the claims, which are random so that nodes do not collide |
| Blocks as large as the planned read, for a smaller index | A node with less memory than the first could not hold two of each spill. Blocks grow only when the index would exceed a quarter of a buffer |
| Smaller shards, which a reader could hold whole | They multiply the parts, and the queries' calls |

## Measured

First builds of float16 rows on one index node with 8 threads, a memory limit of 512 MiB and S3 latency, before and after, without [kept routes](kept-routes.md). These are single runs. The machine's load was over 100 and a build
yields to all other work, so their durations say nothing, and the first run alone had the lowest priority. The reads include those of the data files.

| Table | Store reads | GB read | CPU s | Peak MiB |
| --- | --- | --- | --- | --- |
| 1.5M x 768 | 78,500; 53,200 | 15.0; 20.7 | 116; 129 | 435; 440 |
| 15M x 64 | 154,500; 60,600 | 16.4; 21.2 | 223; 205 | 419; 415 |

**Wrong guess: that a larger task has larger jobs.** The bytes rose. One task that encoded alone divided its memory among 16 jobs, which were smaller than the 6 of an ordinary task, and a job reads whole checksummed blocks of a data file.
With the floor of 8 MiB, 15M x 64 made **36,500 reads of 14.9 GB** and peaked at 418 MiB, in a development build. No table here is large enough for a merge pass, so the removal of that pass is computed, not measured.

## The cell map

The whole map of 4 billion x 64 has 2.84 GB, more than the indexer. **Wrong guess: that partitioning it is the fix.** A build can stream it past each task's rows, for 1,860 times 2.84 GB, more than all its other traffic. But the leader
must assign each new row by the same map, or [those rows lose recall](cell-assignment.md#the-prototypes-figures), and their 8 candidates are random: 8,000 store reads for a commit of 1,000 rows. So the map must fit in the leader, and no partition was built.

Borrowing the query engine's memory, which is idle in a first build, was designed next and dropped. The leader keeps the map afterwards, and a later rebuild would take that memory from searches, which the separate budgets rule out.

What remained was to make a small map worth having. The table has misses times scanned rows at one effort, relative to no map, so lower is better. The rows are generated, of 64 dimensions, and there are 2,000 stored-like queries. These are single builds.

| Map | Size, % | 400,000 rows | 2M rows | Recall@10 on 2M |
| --- | --- | --- | --- | --- |
| None | 0 | 1 | 1 | 0.978 |
| Cells of 32 rows | 100 | 0.66 | 0.63 | 0.988 |
| 64 rows | 56 | 0.74 | 0.72 | 0.987 |
| 125 rows | 34 | 0.83 | 0.85 | 0.984 |
| 32 rows, for half of the clusters | 50 | 0.88 | 0.84 | 0.983 |
| 32 rows, for a quarter | 25 | 0.95 | 0.97 | 0.979 |
| 125 rows, for half | 17 | 0.88 | 0.95 | 0.980 |

Coarse cells keep more of the gain for each byte than a map of some clusters, which also makes recall differ by topic. A third of the 125-row map is padding, so a coarse map now fills its last blocks, and the coarsest has exactly one block of 16 cells
a cluster, at 23% of the size. That one may take two sevenths of the indexer in place of a sixth, so 4 billion x 64 gets it from 2.2 GiB on, and the whole map from 15.9 GiB. Below 0.6 bytes of indexer a row at 64 dimensions there is still no map. Two models alone take
0.22, and a partial map would double the build's CPU time for a few percent.

A node whose pool cannot hold the model and the map, because a larger node began the build, used to exceed its budget. It now leaves the build to the others, unless it is the leader.

## Other places where memory lowered the quality

| Place | Now |
| --- | --- |
| The root's sample was cut to an ordinary task: 70 rows a branch at 4 billion x 768 | A large task holds 128 a branch. More would only prolong a step that one thread runs. Below that, a warning |
| A branch that exceeded its task was trained on every second or later row | A large task, and then a warning |
| A cluster that exceeded the jobs' memory became several segments, and only the first had cells in the map | A warning |
| Attribute groups are smaller in a small task | Unchanged. A filter reads more and smaller columns, but scans the same rows |

## What stands in the way

At 2.5 GiB, `finish` still makes 5.3 million reads, which take 82 s at the 65,000 a second of the test store. Its tasks could have half as much memory again if the nodes dropped the map for that step, and read it back for the catch-up.
A node with only the index role has six times the memory, which is why `vlake-bench scale` has `--separate-indexers`.

## On an idle machine

Single runs of `vlake-bench build --float-type float16 --file-rows 100000 --s3-latency`, on four index processes of 8 AMD Zen 3 cores. The later commits also [keep their routes](kept-routes.md).

| Table | Memory limit | Commit | Seconds | CPU seconds | `sample`; `cell-assign`; `cells`; `assign`; `finish`, s | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 10M x 768 | 1 GiB | 037abcbd | 120 | 923 | 10.0; 17.5; 17.3; 22.0; 31.5 | 831 |
| | | 422f285a | 75 | 867 | 4.9; 16.7; 6.8; 19.4; 15.3 | 896 |
| 100M x 64 | 512 MiB | 037abcbd | Not finished when a timeout ended it, after about 225 | | | |
| | | 5bb06fc3 | 197 | 3,035 | 18.7; 44.4; 17.2; 66.4; 32.3 | 462 |
