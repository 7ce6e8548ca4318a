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
rate of 081f52b. The earlier 8f8c78c4 had peaks of 11,500, 9,500 and 9,500, at 0.68 to 0.87 ms a search, and published one or two rebuilds in the 60 s. Why 5bd85c03 published none was not examined.
