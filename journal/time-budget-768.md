# Where the time goes, on a sharded table of 768 dimensions

The main job on 10M x 768 in the layout of `benchmarks/sharded_live.py`: six query processes of 4 cores in two zones, S3 latency, disk caches on ext4, writes, and a rebuild on 4 more cores.
The machine had 32 AMD EPYC (Zen 3, AVX2) virtual cores and 128 GiB, and ran nothing else. The store was on tmpfs, and the programs had the release profile. [The table for 4 billion rows](time-budget.md) has the same form.

Each commit built its own table with seed 71503, and calibrated it with 4,000 queries of each class. Each run started from a copy of that table, with empty disk caches, and the commits alternated.
A sampler read `/proc` and the nodes' metrics once a second, and about three times a second during the build. *Kernel* is system time, which here is copying from the page cache and tmpfs, and waking threads. *Sending* is the time in soft interrupts.

## Before the changes

### The first build, on 037abcbd

One index process had all 32 cores, so there is no tail among machines. The idle share of a step is its tail among threads and its serial parts. These are single runs.

| Phase | Took, s | Limit, s | Computing; kernel, % | Disk, % | Steal, % | Idle, % | Store GB: read; written | 6ef9239c, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Registration and `sample` | 3.5 | 2.6 | 36; 27 | 0 | 4 | 33 | 40; 3.3 | 3.7 |
| `root`, and `partition` and `branch` three times | 4.3 | 3.1 | 46; 21 | 0 | 3 | 29 | 12; 6 | 5.7 |
| `cell-assign` | 7.2 | 6.1 | 69; 16 | 0 | 4 | 10 | 19; 7.9 | 9.7 |
| `cells` | 4.2 | 3.3 | 64; 10 | 0 | 0 | 26 | 8.6; 0.2 | 6.0 |
| `assign` | 13.4 | 12.5 | 77; 16 | 0 | 0 | 7 | 20; 16 | 17.6 |
| `finish` | 9.1 | 6.1 | 42; 22 | 0 | 3 | 32 | 16; 8.6 | 10.0 |
| Load on one query node | 2.2 | 1.1 | 7; 35 | 0 | 0 | 58 | 8.4; 0.1 | 2.2 |
| **The first build** | **44** | **35** | | | | | | 55 |
| `calibrate`, with the node's start | 12.7 | 5.3 | 38; 4 | 0 | 1 | 58 | 13; 0 | 13.7 |

A limit is the nodes' own CPU time spread over 32 cores, so the hardware's is lower. The data files have 15 GB, the refine codes 7.9 GB and the scan codes 0.5 GB. The build of 6ef9239c lost 10 to 23% of most steps to steal,
so the difference between the commits is no gain. At this size the build computes, and is within 1.3 times that limit.

### The searches

*Answered* and *calibrated* are shares of the **offered** searches. Latencies are those of the answered and the failed ones. The CPU time is all that the query nodes used, divided by the answers.

| Load | Commit | Answered, % | Calibrated, % | Failed | p50; p99, ms | CPU ms an answer | Recall@10: stored-like; cross-modal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Default**, a fifth cross-modal: 2,000/s for 20 s, after 15 s of it | 6ef9239c | 79.4 | 79.0 | 14 | 28; 83 | 16.9 | 0.981; no sample was answered |
| | | 79.4 | 79.0 | 12 | 29; 74 | 16.6 | 0.981; the same |
| | 037abcbd | 79.6 | 79.3 | 48 | 30; 116 | 16.8 | 0.982; the same |
| | | 79.5 | 79.1 | 26 | 32; 114 | 16.3 | 0.987; 0.900 |
| | | 79.6 | 79.3 | 32 | 35; 97 | 16.1 | 0.991; 1.000 |
| **Stored-like** only: 2,000/s for 10 s | 6ef9239c | 100 | 99.3, 99.2 | 0 | 19; 87, 91 | 2.8, 3.1 | Not measured |
| | 037abcbd | 100 | 99.5, 99.4, 99.4 | 0 | 18; 92, 83, 90 | 2.7, 2.8, 3.1 | Not measured |
| **Calibrated** only, from a pool of 32 stored-like queries, with random deletes: 4,000/s for 10 s | 6ef9239c | 100 | 100 | 0 | 18; 52, 52 | 2.05, 2.4 | Not measured |
| | 037abcbd | 100 | 100 | 0 | 18; 52, 61, 93 | 2.3, 2.35, 2.65 | Not measured |

The third run of 6ef9239c has no figures, because the sampler crashed. The benchmark reported the cross-modal recall of 0.900 as a violation. About 1 in 100 cross-modal searches was answered, so that figure and the 1.000 probably rest on one to three of the 200 samples.

| Load | Took | Limit | Query nodes busy, % | The host: computing; kernel; sending; disk; idle, % | Cache reads a search | Waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 16 to 17 ms of CPU time | | 98 to 100 on each | 50; 36; 1; 0; 12 | 3,600 to 5,000 of 1.3 KB | A core |
| Stored-like | 2.7 to 3.1 ms | 0.8 ms | 22 to 25 | 24; 6; 1; 0; 69 | 170 of 1.4 KB | The freshness probe |
| Calibrated | 2.05 to 2.65 ms | 0.7 ms | 41 to 50 | 36; 9; 2; 0; 48, and 5 of steal | 160 of 1.3 KB | The same, and later rounds |

The limit of a calibrated search is the sum of three parts. Its 33,000 scanned rows are 1.7 MB, or 0.17 ms at a core's 10 GB/s. Its 160 reads take 0.19 ms, and its 3.3 peer calls and its request 0.31 ms,
at [the measured floors](sharded-live.md#rooflines). So it takes 3 to 4 times its limit. The limit of its latency is one miss on the store: 10 ms, and 30 ms at p99.

| Load | Searches that took | Share, % | Queue, ms | Seed round | Later rounds | Local work | Uncovered files | Rescoring | The rest of the probe |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 10 to 30 ms | 57 | 0 | 4.0 | 12.5 | 0.5 | 0 | 0 | 4.3 |
| | 30 to 100 ms | 28 | 0.7 | 6.5 | 23.4 | 0.5 | 0 | 0 | 7.6 |
| | Over 100 ms | 14 | 0.4 | 21.6 | 8.7 | **993** | 0 | 0 | 0.3 |
| Stored-like | 10 to 30 ms | 81 | 0.4 | 0.8 | 7.8 | 0.3 | 0 | 0 | 7.7 |
| | 30 to 100 ms | 12 | 7.4 | 1.9 | 12.0 | 0.5 | 5.7 | 0.6 | 21.1 |
| | Over 100 ms | 0.4 | 4.6 | 3.6 | 19.1 | 0.5 | 16.9 | 11.7 | 60.3 |

Each load's rows are from one run of 037abcbd. The nodes' metrics include the searches that were refused after a wait.

| Part of the query nodes' CPU time | Default load, % | Calibrated only, % |
| --- | --- | --- |
| Kernel: reads of the disk cache | 34 | 9 |
| Kernel: the rest, mostly system call entry or wake-ups | 8 | 19 |
| Vector kernels | 26, with `scan_batch` 10 and `multiply_rows` 4 | 37, with `scan_batch` 14 and `multiply_rows` 13 |
| Index, query and storage code | 12 | 8, without storage |
| Allocation and copies | 4 | 7 |
| Others, such as checksums, TLS and the runtime | 14 | 15 |

### What it says

**Nearly every cross-modal search is conservative, just after `calibrate`.** A fifth of the searches are cross-modal, and 20.7 to 21.0% are not calibrated. They fill about 19 of the 24 cores, which answer about 7 of them a second.
Two thirds of the refused ones first wait for a second. No node is a tail: all six are saturated. The stored-like searches beside them are 1.6 times as slow at the median.

**The calibrated searches are the next bound.** 8,000 searches a second on 24 cores allow 3.0 ms each with no idle time, and the cheapest kind takes 2.05 to 2.65 ms. 0.5 to 0.8% of the stored-like searches are conservative too, against a goal of 0.1%.

## With margins, first classes and larger build tasks

Commit 422f285a, which main has as a87db4a8 beside later changes. These are single runs with the same seed and method, and under 1% of steal. Its first build took 37 s, and its nodes' CPU time gives a limit of 33 s.

| Load | Offered a second | Answered, % | Calibrated, % | p50; p99, ms | CPU ms an answer | Recall@10: stored-like; cross-modal |
| --- | --- | --- | --- | --- | --- | --- |
| The first 50 s after `calibrate` | 2,000 | 85 | 85.5 | p99 333 | | Not measured |
| Then the peak, for 15 s | 1,875 | 100 | 100.00 | 29; 108 | 9.5 | 0.972; 0.976 |
| Above the capacity, for 10 s | 3,000 | 79 | 79.05 | 93; 338 | 10.0 | Not measured |
| A new table without `calibrate`, for 40 s | 1,000 | 82.5, and 18 failed | 82.4 | 30; 117 | 30 | 0.988; 0.970 |

At the peak the query nodes were 70 to 82% busy. The host spent 50% computing, 19% in the kernel, 1% sending, none on the disk, and 30% idle. A search scanned 164,000 rows, and made 4.8 peer calls and 1,660 reads of 1.3 KB.

| Searches that took | Share, % | Queue, ms | Seed round | Later rounds | Local work | Uncovered files | Rescoring | The rest of the probe |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 to 30 ms | 60 | 0 | 2.0 | 14.7 | 0.6 | 0 | 0 | 3.2 |
| 30 to 100 ms | 38 | 0.3 | 4.8 | 32.6 | 0.9 | 0.8 | 0.8 | 3.7 |
| Over 100 ms | 1.2 | 0.2 | 5.7 | 80.3 | 1.5 | 8.3 | 44.9 | 1.0 |

**The conservative searches are gone, and the calibrated cross-modal ones bound the rate.** If a stored-like search costs what it did before, a cross-modal one takes about 37 ms of CPU time, 650,000 scanned rows and 7,600 reads.
At 3,000 a second, the kernel's reads of the disk cache had 30% of the CPU time, their checksums and the storage code 6%, `scan_batch` 14% and `multiply_rows` 5%.

**Wrong guess:** that the class's margin would serve the noisy queries at once, as it did on a million rows. The 14,565 unanswered searches after `calibrate` are 36 s of cross-modal traffic, and a cross-modal stratum was measured at 39 s.

**A new table learns slowly while it is saturated.** It measured the strata and the margin of its stored-like class again at 17, 24 and 34 s, and the first cross-modal stratum at 43 s, after the load had ended.
One node of 8 cores with 3M x 768 refused about 130 of 1,000 searches a second for 17 s, about 13 for 5 s more, and then none, at recalls of 0.990 and 0.973.

## With all changes

Commit 4a95eb4a, with the new seed 71537 and no steal. It adds concentric classes, the new effort among deleted rows, shard groups and a prefetch. Its first build took 38 s, against a limit of 34 s. Three runs started from copies of that table.

| Load | Offered a second | Answered, % | Calibrated, % | p50; p99, ms | CPU ms an answer | Scanned rows; reads | Recall@10: stored-like; cross-modal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first 60 s after `calibrate` | 2,000 | 49, 54, 55 | 49.0, 53.7, 55.3 | p99 540, 548, 487 | | | Not measured |
| Then the peak of 3 s under 100 ms, for 30 s | 656 | 100 | 100.00 | 25; 256 | 22.2 | 232,000; 5,700 | 0.976; 0.989 |
| | 516 | 100 | 100.00 | 21; 200 | 18.3 | 246,000; 4,500 | 0.979; 0.983 |
| | 750 | 100 | 100.00 | 24; 211 | 20.1 | 192,000; 5,700 | 0.980; 0.979 |
| A new table without `calibrate`, for 60 s | 1,000 | 86.1, and 15 failed | 86.0 | 32; 109 | 27 | 107,000; 8,300 | 0.986; 0.984 |
| | 1,000 | 86.5, and 8 failed | 86.3 | 30; 100 | 27 | 100,000; 8,600 | 0.986; 0.986 |

At the peak the query nodes were 37 to 62% busy, and 44 to 46% of their CPU time was in the kernel. The host spent 27 to 37% computing, 13 to 22% in the kernel, 1% sending, none on the disk, and 40 to 60% idle.
About a third of the nodes' CPU time was outside their I/O threads, and they measured strata until the end of the runs. So the CPU time an answer includes learning.
The 2 to 4% of the searches over 100 ms spent 24 to 29 ms in the seed round, 121 to 152 ms in later rounds, and 10 to 20 ms in rescoring. The busiest node had 1.1 to 1.2 times the mean load.

**This is worse than the run of 422f285a, and the cause is unknown.** The peak is a third of that run's, and a search makes three times its reads. The seed, the hold time and four changes differ, and no run separates them.
In the first minute after `calibrate`, about half of the searches were refused, so stored-like ones were among them. The commits before the changes refused a fifth at that rate, with the other seed.
The noisy traffic became a third class, whose first stratum was measured at 50 to 55 s and whose margin at 78 to 80 s.

A new table refused a fifth of 1,000 searches a second for 30 to 35 s, and some until 55 to 60 s. Its first cross-modal stratum was measured at 38 and 42 s, and the second at 52 and 56 s.
One node of 8 cores with 3M x 768 refused 3.9% of its first 40 s, the last in second 16, at recalls of 0.985 and 0.973. That is a single run, with seed 71541.

## What stands in the way

The goals are missed: 8,000 searches a second at a p99 under 70 ms, and no refusal after a new table's first 20 s.

- **Reads of single rows.** A calibrated cross-modal search refines thousands of rows, each with its own read of the disk cache. Even 422f285a's 1,660 reads a search take 2 ms at their floor, of the 3 ms that the goal allows. Only fewer refined rows can close that gap.
- **Learning on saturated nodes.** Strata are measured in turn, 6 to 20 s apart, and the stored-like class comes first although it is already served.
