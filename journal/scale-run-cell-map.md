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

## The answers

The code was `3611df29` with LTO, and the seed 7519. The cluster took 359 core-hours in 37 minutes, and no step failed or was repeated. [The docs](../docs/performance/scale.md#four-billion-rows) have each phase.

**The two runs had different machines.** The query hosts lost 1 to 6% of their time to steal, against 14 to 18% in the first run, whose p99 followed the steal. So the lower p99 and part of the shorter build are not shown to be gains of the code.
The counts are: 18 calls a search in place of 24, and 2.4 million reads in `branch`, `cells` and `finish` in place of 25 million in `branch`, `merge` and `finish`. The run does not separate the changes from each other.

| Guess before the run | Result |
| --- | --- |
| The build takes 1,400 s | 947 s, with the whole map: the leader read 2.8 GB of it, and no index node logged a warning about memory |
| The plan's 820,000 reads of 745 KB in `finish`, and no merge pass | 850,000 of 685 KB, and none |
| The store holds 1.1 to 1.4 TB at its peak | 1.2 TB, so about 55 chunk hosts would do |
| 130,000 rows, 19 calls and 9 ms a search | 136,000 rows, 18 calls and 10.5 ms. The first run's sixth phase scanned 137,000 without a map, so the map shows no gain in rows here. The recall is the same too |
| The p99 misses 100 ms | It was 61 to 90 ms at 5,000 a second, and 83 ms at 10,000 |
| Two processes with large limits endanger a host of 32 GB | Until the load, both together took at most 15.4 GiB. The query nodes had a limit of 16 GiB during the build, and 25 GiB afterwards |

## Where the time goes

The columns are those of [the first run's table](time-budget.md), over the 49 query hosts that were not destroyed. The benchmark's share is the generator of the data files and the store's gateway. A step's bounds are accurate to 2 s.

| Phase | Took | Limit | Half; 90%; the last | Computing: node; benchmark, % | Sending, % | Disk, % | Steal, % | Idle, % | Waiting for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Registration | 89 s | 12 s | 84; 84; 86 | 14; 77 | 2 | 0 | 2 | 4 | The generator, which also served the samples of builds that later files made obsolete | No tail |
| `sample` | 37 s | 4 s | 26; 32; 36 | 12; 59 | 3 | 0 | 3 | 24 | The generator | Slower machines, at 10% steal against 2%, with 30% more bytes |
| `root` | 18 s | 1 s | One task | 1; 0 | 2 | 0 | 2 | 95 | One machine | |
| `partition`, three times | 26, 26, 28 s | 22 s in all | 19; 23; 25 in the second | 12 to 41; 5 | 7 | 0 | 3 | 46 to 71 | Reads and uploads of 400 GB | Slower machines: 7 to 12% steal, against 2% |
| `branch`, three times | 44, 22, 18 s | 22 s in all | 23; 23; 42 in the first | 29 to 56; 4 | 6 to 10 | 0 | 4 | 32 to 54 | 750,000 reads of 270 KB, at 43 ms each | Twice the bytes in the first, and then slower machines |
| `cell-assign` | 178 s | 123 s | 163; 173; 177 | 71; 13 | 4 | 0 | 3 | 10 | Nothing | Slower machines: 7%, against 2% |
| `cells` | 66 s | 24 s | 55; 65; 65 | 29; 4 | 11 | 0 | 4 | 52 | 806,000 reads of 573 KB, at 100 ms each | Slower machines: 10%, against 3% |
| `assign` | 162 s | 55 s | 147; 157; 161 | 35; 17 | 12 | 0 | 3 | 34 | **Its routes: the hosts received 1,077 GB for about 290** | More work: 8% more bytes |
| `extend` | 18 s | 7 s | 15; 17; 17 | 40; 6 | 2 | 0 | 1 | 51 | Its last tasks | No tail |
| `finish` | 106 s | 30 s | 91; 97; 105 | 30; 7 | 12 | 0 | 3 | 48 | 850,000 reads at 119 ms each, and uploads of 536 GB | Slower machines, at 8% against 2%, with 10% more bytes |
| Load and calibration | 109 s | 55 s | 77; 87; 101 | 16; 5 | 18 | 2 | 2 | 57 | Reads of 1,105 GB, and then the calibration's searches | Slower machines: 7%, against 2% |
| **The first build** | **947 s** | **355 s** | | | | | | | | |
| **A search**, at 5,000 a second | Median **26 ms**, p99 **61 ms** | 10 ms, p99 30 ms | | 13; 0 | 9 | 0 | 1 | 76 | The later rounds, and the probe | The later rounds |

A step's limit is the larger of the nodes' own CPU time spread over 400 cores, and its bytes in one direction at 400 MB/s a machine, the best rate that one showed for 10 s. So the build took 2.7 times its limit, and 2.06 times the 460 s
of the first run's table. Phases that wait for the generator or for one machine are 144 s of it. The chunk hosts were at least 48% idle in every step.

| Searches that took | Share, % | Seed round, ms | Later rounds | Local work | The rest of the probe | Other |
| --- | --- | --- | --- | --- | --- | --- |
| 10 to 30 ms | 85 | 2.5 | 8.9 | 1.3 | 7.5 | 0.2 |
| 30 to 100 ms | 15 | 3.7 | 18.5 | 3.6 | 12.2 | 0.9 |
| Over 100 ms | 0.03 | 13 | 70 | 31 | 0.1 | 1.9 |

**What stands in the way of 6 ms a search.** Its 136,000 rows are 3.1 MB, or 0.3 ms of a core's bandwidth, and its 18 calls take 1.3 ms at [their floor](sharded-live.md#rooflines). It took 15.1 ms at 2,000 a second, 10.5 at 5,000 and 8.6 at 10,000. The last two
differ by 6.7 ms for each further search, so the cost exceeds the target even without a node's fixed work. In 12 s of one node's profile, the vector kernels had 30%, and the operating system 25%, two thirds of it in switching and waking threads. No other function had
over 4%. The busiest node had 1.5 times the mean CPU time.

## The limits

After the measured phases, all nodes restarted, and `vlake-bench live --address` sent the same load of 5,000 searches a second to the 49 that were left. It checked every answer against the writes, but measured no recall.

| Event | Result |
| --- | --- |
| A destroyed node, or an owner that is paused for 25 s | The first 10 s show no change. Then [its zone loads its shards](bugs/searches/moved-shards-load-unpaced.md), and the p99 of a second is 101 to 215 ms for 10 to 14 s |
| 2% of the searches have `k` = 1,000, which the table has not learned | [822 ordinary searches timed out](bugs/searches/large-k-times-out-calibrated-searches.md) in 33 s |
| The same, 6 minutes later | Nothing refused or failed. The others' p99 was 113 ms, beside 103 ms in the phase before, and the large ones' 287 ms |
| The first commits after a restart of all nodes | [They are not indexed for 35 to 40 s](bugs/maintenance/first-commit-waits-for-cell-map.md) |
| A delete of 120 million rows by a range of ids | 72 s. Its node's resident set grew by at most 110 MiB, and the largest of any node stayed at 16.3 GiB |
| Counts, without a filter and with that one | 66 to 75 s, with at most 200 MiB more. Each reads all 4 billion ids through one node |
| An update of 1,000 scattered ids, and one of a million rows by a range | 2.1 s and 60 s. The index lag reached 3.5 s |
| 20,000 searches a second | 1% refused, nearly all by the peer limit, at a p99 of 1.1 s. The nodes computed for 45% of their time |

The row counts of the counts, the delete and the updates equal those that follow from the recorded writes. Before the delete, 204 searches with vectors of its range returned 272 of its ids, and afterwards none; `get` found none of 202.
2,000 updated ids each had one row, with the new value. No query node's peak resident set exceeded 16.4 of its 25 GiB, and the index node's was 3.5 of 26.

- **That delete is the easy kind.** The generated files have only ids and vectors, so its rows are 1,199 whole files and two halves. At 2 bytes a position, 3% of every file would exceed the [64 MiB](../docs/api.md#limits) of a selection. That was not run.
- **The cost of a search crept up,** from 136,000 to 185,000 rows in 15 minutes, by whose end the job had deleted 6,600 results of its queries. The run does not separate that from the other events.
- **Searches with `k` = 1,000 make the nodes read data files,** 83 GB in the first phase and 56 GB in the second, against about 1 GB without them. The generator then took a tenth of the cores. The searches spent only 23 s in rescoring
  in the second phase. I did not find which work reads them.
- No rebuild ran, because the disks hold one generation.

## Mistakes

- The rehearsal had all hosts on one machine, and so hid that the coordinator has no gateway between two runs. I copied the recorded writes while the first one was still running.
- The table's retention of 60 s is shorter than a count takes. I raised it to the default before those calls, so a filter that outlives its snapshot was not tested.
