# 4 billion rows again, with a cell map

## The questions

[The first run on 4 billion x 64](time-budget.md) built no cell map, spent half of its build on small reads, and took 12 ms of CPU time a search. [Larger tasks](shuffle-sizing.md), [kept routes](kept-routes.md),
[groups of shards](shard-groups.md) and [batches of calls](call-batches.md) followed. Their gains at this size are computed, or measured on at most 100M rows, because one machine holds no index of 512 GB.

1. Where does the time of the build and of a search go now?
2. Does the build keep its whole cell map, on index nodes of 26 GiB?
3. What breaks at the limits: a destroyed node, 2% of the searches with `k` = 1,000, a hung owner, a delete by filter of 3% of the rows, a count, and updates?

| Hosts | Count x cores | Why |
| --- | --- | --- |
| Query and ingest, in two zones, each with an index node during the build | 50 x 8 | A zone's 512 GB on disks of 25 GB, also after one node is destroyed |
| Chunks of the store | 70 x 2 | The spills and the index are an estimated 1.1 to 1.4 TB, and a full disk would waste the build |
| Records of the store | 5 x 4 | As in the first run |
| Coordinator, and the index node | 2 x 8 | |

These 576 cores cost 9.6 core-hours a minute. The plan has 4 minutes for the start, 28 for the build, 14 for the measured phases with their ground truth, and 16 for the limits: 595 core-hours.

Guesses before the run: the build takes 1,400 s, because the map's pass costs most of what the larger tasks save. A search scans 130,000 rows with 19 calls, in 9 ms of CPU time. The p99 follows the steal, and misses 100 ms.
