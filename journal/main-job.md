# The main job, and how it is measured

## The job

A table of 4 billion 768-d embeddings grows by about 30,000 small files a day, and 2,000 top-10
searches a second must return in under 100 ms. The index is therefore never at rest: while it is
searched, files arrive, rows are deleted and a rebuild runs. A static benchmark hides all of that.

So the figure that vlake is built for is **searches a second for each serving core, at a p99 under
100 ms and a recall@10 of at least 0.95, on a live table, with every search seeing all earlier
commits**. RAM for each row is reported beside it, because a graph index can buy any rate with 4 KB
a row. The production target is 10,000 searches a second on 16 nodes of 16 cores.

## Decisions about the load

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Arrivals | Open loop, Poisson; latency counts from the scheduled time | A closed loop stops sending while the server stalls, so it omits the requests that would have been slow |
| Queries | Zipf 1.0 over 20,000 queries of each class, with fresh noise of norm 0.1; a fifth cross-modal | A uniform mix has no hot shard. Without noise, a result cache would answer most of the traffic |
| Deletes | The 10 results of one query from the traffic, every second | Random ids: 3,000 of 10 million rows almost never appear in an answer, so the check for deleted rows could not fail |
| Writers | One, sequential | With concurrent writers, the rows of a snapshot are ambiguous. Concurrent writes are the history check's job |
| Checks | Every answer: freshness, result count, order, duplicates, deleted and uncommitted rows, one generation a snapshot | Storing all answers takes gigabytes. The oldest and newest snapshot in which each id appeared are enough |
| Recall | 2,000 answers of each class, against brute force on each answer's own snapshot, in one pass after the run | The server's `exact` search would let the product judge itself, and would take its cores during the run |
| HTTP client | 60 lines on `httparse`, with a connection pool for each thread | A general client hides when it connects, retries and queues, and all of that is part of the measurement |
| Choice of node | Fewest requests in flight, as a load balancer does | Round robin keeps sending to a paused node, and then measures the timeout |

Deleting results is also the worst case for an approximate index: it [multiplies the cost](flat-queries.md) of the most
popular queries. `--random-deletes` gives the load of a table whose deletes do not follow its searches.

The client's timer has a resolution of 1 ms, and that delay counts as latency. Reported latencies
are up to 1 ms too high.

## The data

Gaussian clusters flatter a clustered index: with as many lists as clusters, one probe finds
everything. The generator instead draws from a continuous distribution whose constants were fitted
to real sentence embeddings. It was first written in NumPy; the Rust version generates any
1,000-row chunk by itself, so that a billion rows need no stored copy, for loading or for ground
truth. One core generates 600,000 rows a second at 64 dimensions and 45,000 at 768.

`benchmarks/measure_difficulty.py`, 376,724 rows and 1,024 lists. *Scan* is the share of rows that
IVF-Flat reads for a recall of 0.95. *Rerank* is the number of 1-bit candidates that hold 99% of the
top 10.

| Data | Scan | Rerank | Cosine of the 1st / 10th / 100th neighbor |
| --- | --- | --- | --- |
| real text, 768-d | 4.8% | 23 | 0.75 / 0.62 / 0.50 |
| NumPy generator, 768-d | 6.0% | 28 | 0.73 / 0.62 / 0.51 |
| Rust generator, 768-d | 6.2% | 28 | 0.73 / 0.62 / 0.51 |
| NumPy / Rust, 768-d cross-modal | 25% / 25% | 1,136 / 1,222 | 0.26 / 0.23 / 0.19 and 0.25 / 0.22 / 0.19 |
| real text, 64-d | 2.3% | 320 | 0.81 / 0.71 / 0.61 |
| NumPy generator, 64-d | 2.0% | 328 | 0.81 / 0.72 / 0.62 |
| Rust generator, 64-d | 2.2% | 335 | 0.81 / 0.72 / 0.62 |
| NumPy / Rust, 64-d cross-modal | 7.9% / 8.5% | 3,075 / 3,031 | 0.59 / 0.53 / 0.47 and 0.61 / 0.55 / 0.49 |

The Rust rows were measured with seed 1. The other rows are from the study that fitted the
constants, and were not measured again. No real data checks the generator above 376,724 rows.

The Rust version differs in three ways. Its rotation is a product of Givens rotations, because a QR
decomposition is cubic in the dimension. Its cosine is a polynomial. And a near-duplicate's source
lies within 1,000 rows instead of 16,384.

## A row that a search misses

After a run, one row of each file is searched by its own vector. At first any miss was reported as a lost row. But the index is
approximate: 1 of 700,000 such searches missed a row that `exact` returned, so a correct run of 20,000 checks could fail.

| Option | Result |
| --- | --- |
| Allow a small number of misses | Also allows a lost file, which costs one miss. Not built. |
| Confirm a miss with `exact` only | Passes a row that is in its data file but not in the index, which the first check detected. Not built. |
| Confirm it with `exact` and with `k` = 1,000, as the history check does | Chosen. A miss on a stale snapshot still fails. Confirmed rows are reported as `approximate_miss_count`. |

A second reader found that this passed any number of misses, and a row that only one node or one snapshot lacked, because the
confirmations went to other nodes and newer snapshots. So the miss must also repeat on its own snapshot, the search with
`k` = 1,000 reads that snapshot, and more than one miss in 5,000 rows fails.

The check after each append of the run is unchanged, and allows no miss: an `exact` search would disturb the latencies.

## What the first runs taught

- A peak search whose first trial fails never rises above that rate. Nodes report ready while
  shards are still moving, so the first trial at 100M rows always failed. Hence `--warmup-seconds`.
- The in-process benchmark got 429 from its own node. Its loops never yielded, which probably made
  the admission probe late. It now yields after each search, and retries a refusal.
- On many machines, one S3 endpoint limited a node to the 60 MB/s of one link. A name that resolves
  to several MinIO nodes made sampling 3.4 times faster.

## A peak of 3 s overstates the rate

5bd85c03 passed a trial at 14,000 searches a second, and then answered 10,570 over 60 s. The answered rate varied by 4% between three runs, and the peak by 27%. By it, that commit has 1.16 times the
rate of 081f52b. The earlier 8f8c78c4 had peaks of 11,500, 9,500 and 9,500, at 0.68 to 0.87 ms a search, and published one or two rebuilds in the 60 s. [The load's pacer](#each-change) was why 5bd85c03 published none.

## Where a search's time goes

At 768 dimensions, 5bd85c03 had 0.7 times the peak of 081f52b, and nobody had profiled that job. A throwaway patch of 1f584e95 wrote one line for each index search: who ran it, its
stratum, its effort and its work. `perf` sampled the query node by its clock, since the virtual machine has no cycle counter. The node had 4 or 6 cores of a busy machine and was not saturated,
so the counts are exact, and the shares overstate the cost of waking threads. Both tables are of full size, in their first generation.

The limit is the cache lines that the work must read, at the [4.5 ns](search-instructions.md#roofline) in which one core reads a scattered line.

| Part | 3M x 768: share of the CPU, % | Work of the mean search | Limit, µs | 30M x 64: share, % | Work | Limit, µs |
| --- | --- | --- | --- | --- | --- | --- |
| Scanning rows | 25 | 93,000 rows | 340 | 15 | 1,120 cells | 55 |
| Opening clusters, and the other vector kernels | 19 | 207 clusters | 55 | 21 | 214 clusters | 40 |
| Locating the refined rows, and tombstones | 9 | 780 rows | 45 | 3 | 160 rows | 2 |
| Centroids, the class's whitening, uncovered files | 5 | About 15,000 lines | 70 | 4 | About 2,000 lines | 10 |
| Planning and sorting | 8 | | | 11 | | |
| Allocation and copies | 7 | | | 10 | | |
| HTTP and JSON | 2 | | | 4 | | |
| Linux: sockets, the probe's read, waking threads | 17 | | | 19 | | |
| The runtime, the coordinator and the rest | 8 | | | 13 | | |
| The limit | | | **510** | | | **110** |
| CPU time for each answer of a saturated node on an idle machine, measurements included | | 88,000 rows | **1,590** | | 29,000 rows | **580** |

The last line is from the runs of 29032095 at 768 dimensions and of [the changes below](#each-change) at 64. It is three and five times the limit. A node at its peak is computing 99% of the time, and reads no disk.

| Searches, 3M x 768, after 115 to 125 s of deletes | Share, % | Rounds | Clusters | Scanned rows | Refined rows | Share of the modeled time, % |
| --- | --- | --- | --- | --- | --- | --- |
| Stored-like, first stratum | 46 | 2.2 | 68 | 22,000 | 104 | 12 |
| Stored-like, outer strata | 12 | 2.9 | 210 | 82,000 | 180 | 10 |
| Stored-like, with 10 or more deleted neighbors (71 on average) | 23 | 3.1 | 415 | 165,000 | 530 | 38 |
| Cross-modal | 19 | 2.3 | 290 | 180,000 | 2,400 | 37 |
| Conservative | 0.04 | 2 to 5 | All 1,501 | All 3 million | 70,000 to 370,000 | 3 |

The slowest searches are those with more work: the conservative ones, and the cross-modal ones, whose slowest 3% scan over three times the median's rows. Near the peak, the p99 is the wait in the start queue.
In the second generation, which has [query axes](query-axes.md), a cross-modal search of the first stratum scanned 101,000 rows and refined 570, against 156,000 and 2,400.

**Wrong guesses.** That popular queries become conservative once a rebuild has dropped their deleted neighbors: 0.09% of the searches were conservative after a publication. And that the rows of overlays cause the
2,400 refinements: their number did not grow while the overlays doubled.

## Each change

| Problem | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| A measurement of the classes that had taken 20 s got the priority of searches. Its tasks filled the compute pool's backlog, which closes the start queue, and each pass through the runtime's queue, of which a new search needs two | At 1,200 searches a second on 4 cores, the answers fell to between 120 and 640 a second for about 5 s, five times in 200 s. With 1,000 new rows a second, 3M rows are measured every minute, and for each rebuild | It runs in [slices](search-scheduling.md), and only while it is behind a schedule that ends after 60 s. Urgent learning has slices too, once the table has a class | Not shown by itself. The first minute at 768 dimensions had 14% unanswered in place of 19%, but later runs with another seed had 15 to 23%. The other measurements of the run below took under 20 s |
| The [pacer](failover.md) held a busy node to 12 MB/s a thread, which protects searches that fan out | Loading and calibrating 2.8 GB took 68 s on 4 threads, and 30 s on 8 | 48 MB/s a thread on a node that has called no peer | 30 s to 10 and 12 s on a saturated node. A rebuild takes 46 s, not 65 s |
| A round went to the compute pool by the vector components of all rows in its clusters: from 175 clusters on at 768 dimensions, and from 2,100 at 64 | The pool had 31 to 43% of the node's CPU time | A round with a predicted time under 3 ms runs in the search's task | Not measured by itself. The p99 at 4,000 searches a second fell from 24 to 10 ms |
| Finding an overlay's entry searched a list of large records | 1.8% of the profile with 2.5% of the rows in overlays, and 4.4% with 6% | It searches a list of integers | Not measured by itself, and at most that |

All four together, in one run of each on an idle machine, with [the documented command](../docs/search-paths.md#measured-speed) for 3M x 768 and seed 6211:

| | Peak, searches/s | Answered a second in 60 s | Refused, % | Worst second, refused | p99, ms | Scanned rows | Recall; cross-modal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (29032095) | 6,000 | 4,960 | 17 | 3,340 | 110 | 88,000 | 0.977; 0.969 |
| After | 6,000 | 5,510 | 8 | 1,914 | 94 | 71,000 | 0.971; 0.963 |

The fewer rows are probably due to the earlier publications, which empty the overlays and drop deleted rows. **The commit before these changes was already level with 081f52b's other runs, so the 0.7 probably came from that run's method or code:** it had a warm-up of 15 s, where learning
both classes takes 30 to 40 s, and [deleted neighbors](search-paths.md#step-10-deleted-neighbors) still cost more. The two were not separated.

The [final comparison](measurements/live-job.md#776d6dab-and-081f52b), with seed 9173, has 1.15 and 1.07 times the answered rate of 081f52b, and 1.33 and 1.11 times its peak. The target was twice. The seed matters more than any of
these changes: on 30M x 64 a search scanned 29,000 rows with seed 6211, where the node answered 13,620 a second in one run, and 49,000 to 60,000 with seed 9173. A few popular queries are probably the cause. 081f52b scanned 63,000 to 72,000.
At 768 dimensions both commits scan the same: 76,000 to 92,000 rows, against 84,000 to 93,000.

## What stands in the way

1. **The rows that a search scans.** The scan kernel reads at the limit of the memory. A quarter of the searches lie among the rows that the benchmark deletes, and [need that work](search-paths.md#step-10-deleted-neighbors) for their recall.
   [Two-stage codes](search-instructions.md#two-stage-codes-estimated-and-not-built) would gain an estimated 1.2 times at 768 dimensions, and need a new format.
2. **A peak of 3 s is the capacity in one phase of a rebuild.** At 14,000 searches a second on 30M x 64 with seed 6211, all refusals fell into the seconds in which the index node built, on other cores of the same processor: none in the 21 s in which the query node loaded and
   measured the next generation, with a p99 under 30 ms. At 768 dimensions the node also refused a tenth while it measured the classes on background threads. That the builds take memory bandwidth and cache is an inference from the timing.
   With seed 9173 the node refused in the other phases too, and more toward the end of a run, as the deletes add up. So no peak held. The rate that `--hold-peak` finds was not measured: each of its steps takes a minute.
3. **Measurements** were 23% of the modeled time at 1,200 searches a second on 3M x 768, which is 0.3 cores at any rate. Half of it is the wide reference, which scans three quarters of so small a table for a cross-modal query.
   A scan of only the new rows could replace it after a growth of 2%. Not built.
4. **The first minute.** A conservative cross-modal search scans all 3 million rows, and its class needs 1,824 distinct queries, which 200 searches a second of Zipf traffic supply in about 25 s.
   Until then the node lacks the cores for 1,000 searches a second. Only a smaller covariance would shorten that, and it [admits rare concepts](search-paths.md#step-3-the-policys-share-of-the-cost).
