# Building the index

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

All figures are from AMD EPYC virtual machines of 32 cores, with Parquet files and a directory store in
RAM. The hosts have other tenants, and the same build took from 18 to 37 s on one core of different ones.
So compare only figures of one table. A build that spills to the store writes about 2.5 times the index's
size, and these times include no disk for that.

The build times below exclude the pass that trains the [cell map](../cell-assignment.md#the-maps-size-and-its-limits). With it, a build reads the data files once more, and takes 1.4 to 2.6 times the CPU time
([measurements](../cell-assignment.md)).

## Speed

From Parquet files to a published, calibrated index, against the fastest peer build that was measured,
alternately on the same 6 cores. The peer starts from vectors in memory (`build_rabitq` in
`benchmarks/peers.py`). The machine's load average was 48 to 77, which spreads the times of both.

```sh
vlake-bench static --data DIRECTORY --threads 6      # prints index_seconds
```

| Data | Seconds | RaBitQ library, 2,048 lists | Ratio in each round | Rows/s a core | Recall@10 |
| --- | --- | --- | --- | --- | --- |
| 377,000 real texts x 768 | 2.1, 2.8, 2.0 | 8.8, 18.7, 9.4 | 4.3, 6.6, 4.8 | 22,000 to 32,000 | 0.971 |
| 1M x 768 | 6.8, 7.3, 20.7 | 17.2, 26.5, 16.3 | 2.5, 3.6, **0.8** | 24,000, 23,000, **8,000** | 0.969 |
| 5M x 64 | 5.3, 17.4 | 11.4, 22.7 | 2.2, **1.3** | 158,000, **48,000** | 0.980 |

The two slow builds were consecutive, and the cause was not isolated. A rebuild runs on idle cores, so
it yields to any other process there, which the peer does not.

Larger tables of generated rows, without calibration, which needs a query node, on an otherwise idle
machine. Repeat `--index-node` for more processes.

```sh
VLAKE_MEMORY_LIMIT=512MiB vlake-bench build --store DIRECTORY --rows 10000000 --file-rows 10000 \
    --index-node 0-5 --builds 2
```

| Table | Index nodes | Memory limit | Seconds, three rounds | Rows/s a core, worst run | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| 10M x 64 | 1 of 1 core | 8 GiB | 32.7; 37.1; 34.1 | 270,000 | 509 |
| 10M x 64 | 8 of 1 core | 8 GiB | 4.7, 5.0; 6.6, 6.2; 5.3, 5.1 | 190,000 | 477 each |
| 10M x 64 | 1 of 6 cores | 64 GiB | 6.3, 5.2; 6.5, 5.0; 6.2, 5.4 | 256,000 | 1,712 |
| 10M x 64 | 1 of 6 cores | 512 MiB | 7.1, 7.7; 6.5, 6.6; 7.2, 7.1 | 216,000 | 415 |
| 100M x 64, float16 | 1 of 8 cores | 64 GiB | 122; 102; 103 | 103,000 | 8,631 |
| 100M x 64, float16 | 1 of 8 cores | 512 MiB | 188; 167; 175 | 66,000 | 480 |
| 10M x 768, float16 | 1 of 8 cores | 512 MiB | 78, one run | 16,000 | 426 |

The rows of 100M are alternating runs of commit `064e0a6` on an idle machine. Only they include the search for the ground truth. Release 0.1.0 built that table in 52 s on another machine.
The rows of 6 cores are from a machine with a load average of 20. The others are from a commit that ran at most 4 tasks on
8 cores, as a node with 512 MiB still does.

A limit of 512 MiB keeps 68 to 100% of the speed at 10 million rows, and less than 70% in one of the six pairs. **At 100 million it keeps 59 to 65%.**
Its step `finish` then takes 60 to 63 s in place of 27 to 34, and a pass over the spills takes 7 to 19 s.

Eight processes reach 70 to 87% of eight times the rate of one, and at least 80% in two of the three
rounds. Their cores are 88 to 92% busy, because every step ends with a barrier, and a row costs 7 to 28%
more CPU time than on one core. The ratio depends on the host: one whose single core took 18 s gave
49 to 65%, with [longer barriers](../build-speed.md) that cost little on this one.

## With S3 latency

A node runs up to two tasks for each thread, as long as each gets 192 MiB. A task reads while it puts its claim, and uploads several parts at once.

```sh
VLAKE_MEMORY_LIMIT=6GiB vlake-bench build --store DIRECTORY --rows 20000000 --file-rows 250000 --float-type float16 \
    --index-node 0-5 --s3-latency
```

| Table | Seconds, two runs | Busy cores, of 6 | Peak RSS of the first, MiB |
| --- | --- | --- | --- |
| 20M x 64 | 29.2; 28.1 | 4.9; 4.8 | 1,462 |

These runs had a virtual machine of 8 cores to themselves. They include the search for the [ground truth](../../docs/recall.md).

## Bulk loads

[Bulk data](../../docs/api.md#bulk-loads) is indexed before it is visible. This benchmark searches at a fixed rate while a load triples a table of
1M x 64. The same node of 2 cores answers the searches and decodes the load.

```sh
VLAKE_MEMORY_LIMIT=4GiB vlake-bench bulk-load --store DIRECTORY --query-node 0-1 --index-node 2-4 --s3-latency --rate 600 \
    --method add-files
```

Each load ran three times, on an otherwise idle virtual machine. Without a load, the p99 is 28 ms.

| Load | Search p99, ms | Searches refused | Lowest recall@10 | Seconds until visible |
| --- | --- | --- | --- | --- |
| `add-files` | 39; 43; 42 | None | 0.970 | 15 to 16 |
| `ingest` | 44; 45; 89 | None | 0.974 | 21 to 24 |
| 64 clients that append 10,000 rows a call (`append`) | 74; 97; 55 | **0.4; 0.6; 0.6%** | 0.990 | 38 to 40 |

**With 64 clients, a few searches are refused,** in the first three seconds and while the node loads the next generation. Their rows go
through deltas and folds, and a search scans all delta rows of its clusters, so it costs several times as much until the rebuild.
A client that knows that it sends a load should use `defer`, as the command line does.

A first load of 100M x 64 in 400 files ran once, on an idle machine of 32 cores, at commit `064e0a6`:

```sh
vlake-bench write-files --store DIRECTORY --rows 100000000 --file-rows 250000 --seed 8503
VLAKE_MEMORY_LIMIT=20GiB vlake-bench bulk-load --store DIRECTORY --rows 0 --added-rows 100000000 --written --seed 8503 \
    --query-node 0-3 --index-node 4-27 --s3-latency --rate 1000
```

The rows were visible after 207 s, at a recall@10 of 0.991. No search was refused, but **the p99 was 729 ms**, and the slowest took 2.5 s. The cause is not known.

## Steps against the roofline

10M x 64 on one core of the fastest host (18.4 s), in µs a row. The bounds assume the measured 105 8-bit multiply-adds a nanosecond,
and 10 GB/s of copying.

| Step | Work for each row | Bound | Measured |
| --- | --- | --- | --- |
| Sample | Read a third of 256 bytes | 0.01 | 0.07 |
| Train | 6% of the rows, each against about 2,100 centroids over three rounds | 0.09 | 0.20 |
| Assign | Read 256 bytes, score 490 centroids, spill 152 bytes | 0.34 | 0.73 |
| Finish | Read 152 bytes, 7 passes over 62 cells, write 106 bytes | 0.29 | 0.84 |

The build takes 2.5 times these bounds. The rest is copies, and short passes over each row that derive
its codes. Scoring centroids grows with the square root of the table.

On object storage the network bounds a rebuild first. For each row at 768 dimensions it reads 4.1 KB
of data files, 1.6 KB of spills and 1.2 KB of samples, and writes 1.6 KB of spills, 0.8 KB of samples
and 0.8 KB of index.

## Memory

Peak RSS of an index node with 8 threads and `--memory-limit 256MiB`, over a build and the deltas,
merges and folds of `--added-rows`:

| Table | Flags | Added rows | Peak RSS, MiB |
| --- | --- | --- | --- |
| 3M x 64 in one file of 790 MB, a third identical | `--identical-rows` | 700,000 | 202 |
| 1M x 768 in files of 770 MB, a third identical | `--identical-rows` | 240,000 | 212 |
| A million files of 3 rows (144 CPU seconds) | `--file-rows 3` | | 178 |
| 2M x 64, string ids of 200 bytes | `--id-size 200` | 500,000 | 193 |
| 100,000 x 64, string ids of 16,000 bytes | `--id-size 16000` | 30,000 | 174 |
| 4M x 64, 1M tombstones | `--deleted-rows 1000000` | 500,000 | 193 |
| 4M x 64, 2M tombstones | `--deleted-rows 2000000` | 500,000 | 211, 221 |

Tombstones and models count against the indexer's budget: its buffers shrink to a quarter at most, and
tombstones that take an eighth of the budget begin a fold. A tombstone with an int64 id takes 26 to 37 bytes.
Nothing delays a delete, and no tombstone retires during a rebuild, so many more of them exceed any limit.

## Write and storage amplification

`vlake-bench amplification` doubles a table of 1M x 64 by one commit of 1,000 rows a second, with
rebuilds off. It writes 15.3 bytes for each index byte added: 3.8 in deltas and merges, and 11.5 in
folds. Replaced runs stay for the retention period, so the store holds the index plus what was written
during that period: 7.9 times the index here, where the whole run is inside the default of one day.

Larger tables are simulated with the real merge and fold policies, over one fold round, with a delta's
entry counted as twice a base run's:

```sh
cargo test -p vlake-indexer --lib write_amplification -- --nocapture
```

| Rows | Rows a commit | Bytes written for each byte added | Most deltas |
| --- | --- | --- | --- |
| 10 million | 1 | 23.0 | 75 |
| 100 million | 1,000 | 22.6 | 24 |
| 4 billion | 1,000 | 22.7 | 111 |
| 4 billion | 1 to 10,000 | 22.5 | 113 |
| 30 billion | 1,000 | 22.9 | 538 |

Merges begin above 12 deltas, a limit that grows with the fourth root of the files in the deltas, up to
192. A merge writes at most 8 GiB, and deltas of over 4 GiB are neither merged nor counted. The table assumes 768 dimensions.
`cargo test -p vlake-indexer --lib scale_tests` checks the sizes of a rebuild's and a fold's tasks at 4 and 30 billion rows.

Deletes add no bytes, so their folds have bounds of their own. A round rewrites every base run, because an
id does not tell its shard. An upsert counts as an append and a delete.

| A round begins at | Base entries written, in a table of `N` rows |
| --- | --- |
| Tombstones for 8% of the rows. Above 25 million rows, 2 million or 1% of the rows, whichever is more | For each deleted id, at most 12.5 up to 25 million rows, and at most 100 at any size |
| Tombstones that take an eighth of the indexer's memory | `N` for that many. With int64 ids this comes first on an index node below about 1 GiB, or below 5 bytes for each row of the table |
| A tombstone of a day's age, or `N / 16,000,000` days if that is more | At most 16 million a day |

`cargo test -p vlake-indexer -- deletes` checks the first and last bound by formula, and the first on a table.

## Searches during a rebuild

Rebuilds and folds run on cores that no other thread needs (`SCHED_IDLE` on Linux). If there is none,
they fall back to a niceness of 10, and a rebuild takes ten times as long or more.

One process with all roles on 4 cores, 2M x 64, one append and one delete a second, three runs of 20 s on
a machine with a load average of about 70:

```sh
VLAKE_MEMORY_LIMIT=2GiB vlake-bench live --store DIRECTORY --rows 2000000 --query-node 0-3 --all-roles \
    --rate 6000 --seconds 20 --warmup-seconds 2
```

| Limit, searches a second | Rebuilds | p50, ms | p99, ms | Refused | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| 2 GiB, 6,000 | None | 1.6 to 1.8 | 9.5, 7.2, 5.2 | None | 996 |
| 2 GiB, 6,000 | Back to back; 1, 1 and 2 published | 1.8 to 2.6 | 59, 94, 22 | 0.6%, 1.7%, none | 1,180 |
| 512 MiB and a disk cache, 2,000 | Back to back; 0, 1 and 1 published | 3.2 to 5.0 | 30, 15, 32 | None | 417 |

No search failed, recall@10 was 0.972 or more in each query class, and the index lag's p99 stayed below 0.2 s.
The searches alone keep 2.6 of the 4 cores busy at 6,000 a second. In the two runs with refusals, the worst
5 s had a p99 of 264 and 408 ms.

`vlake status TABLE` shows a rebuild as, for example,
`finish 66%, 21 seconds left`. The estimate assumes fixed shares for the steps.

## Index lag during a 40-minute rebuild

A throttled rebuild of 1M x 64 ran against one append of 1,000 rows and one delete a second, with
injected S3 latency, a retention of 60 s, two query nodes and one index node. The first command loads
the table.

```sh
arguments="--store DIRECTORY --history history.json --query-node 0-1 --query-node 2-3 \
    --index-node 4-5 --s3-latency --no-rebuilds --rate 100"
vlake-bench live $arguments --rows 1000000 --seconds 1
VLAKE_MAX_REBUILD_ROW_RATE=400 vlake-bench live $arguments --seconds 2580 --event 1:rebuild:0
```

| | |
| --- | --- |
| Publication | At the first attempt, after 2,544 s, with 2.5 million rows caught up |
| Index lag, commit to covered | p50 0.41 s, p99 1.9 s, max 8.2 s |
| Missing rows, wrong answers, `verify` problems | None |
| Recall@10 | 0.972; cross-modal 0.973 |
| Searches | 252,633 answered, 5,947 refused, 289 failed |

The nodes had two threads each and no cores of their own, and the machine's load average exceeded 100
for most of the run. The search latencies are therefore not representative. The first error on each
node was a connection that closed without a response; the cause of the failures was not isolated.
