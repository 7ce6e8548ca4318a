# Commits on a store with slow links

**Superseded.** [One store limiter](store-limiter.md) has replaced the pacers.

**Problem.** Under a rebuild of 30M rows on real machines, appends took up to 6.2 s below the peak rate. The cause was unknown.

**Reproduction.** The [same namespaces](fan-out-overload.md), with 1 Gbit/s for the query nodes, 200 Mbit/s for each of the 2 MinIO
servers, and 16 threads on the index node. At 300 searches a second and with a rebuild, one append took 43 s, heartbeats failed,
and 58% of the searches failed.

## Causes and gains

One run each, of 20 to 36 s, on a busy machine. Each row adds one change.

| Change | Load | Append p50 / maximum | Other effects |
| --- | --- | --- | --- |
| None | A rebuild, 5 searches/s | One append, 14.9 s | Reads take 0.7 to 1 s |
| The rebuild's transfers are paced | The same | 0.46 s / 3.6 s | Reads take 0.13 to 0.18 s, at the same 15 MB/s |
| None | A rebuild, 300 searches/s | One append, 43 s | 25 answers a second |
| The rebuild's transfers are paced | The same | One append, 54 s | 53 answers a second |
| Point reads are paced | The same | 3.7 s / 9.3 s | 270 answers a second, and no heartbeat fails |
| The probe pause follows the probes' duration | The same | 1.3 s / 4.5 s | 273 answers a second |

**The rebuild** had hundreds of reads in flight. It now uses the pacer of the shard loads, through a store wrapper. A request counts
once for each MiB, because a limit of requests would treat an upload of 8 MiB like a sampled row. Each request runs in a task: in a
buffered stream that nobody polls, it would hold its permit against the write that the stream's consumer waits for.

**Point reads.** I first blamed the rebuild alone, and pacing it changed nothing at 300 searches a second. With the index node
stopped, the store was still saturated. The benchmark deletes the results of popular queries, a search around a deleted region is
rescored from the data files, and each node does that once for each such query. The store's links were full while the nodes received
5 to 20 MB/s. My reading is that a distributed MinIO moves a whole erasure block between its machines for each small read.

**The pause.** Probes [pause during a commit](catalog-freshness.md#probes-starve-commits-on-minio), for at most 200 ms. Once a
probe took longer than that, the pause ended before the probes in flight did, and the put never got its lock: no entry for 6 s, with
5 retries. A fixed 800 ms would do too, but then each failed committer stalls the searches of a fast store for as long.

## What is left

That store is still out of capacity, and misses the 3 s bound: each node keeps 2 point reads and each index node 4 MiB in flight, so
that their work ends. 3% of the searches waited over 5 s, probably for their rescoring, and got no 429.

Admission saw that queue only once it had filled the read buffers, which hold thousands of point reads on a large node. A search
is now refused if none of its point reads has started after 2 s. In `point_reads_that_congest_the_store_block_neither_commits_nor_searches`,
at three times the store's capacity, no search then takes 3 s, and without the rule they do. A timeout for each read was not built: the
oldest search would lose its last reads, and in a standing queue none would complete.

On real machines, two index nodes that shared one MinIO had limits of 229 and 11 at the same moment, and their reads took 100 to 200 ms.
My reading is that the pacer's idle latency drifts upwards while a queue never empties, so that one node takes the queue for the store's
own latency. Two GC rounds of index nodes later timed out on a read of the log. Commits and the index lag stayed within their bounds.

## Later runs

The same links with 4M rows, 40 s each. Runs differ in how many searches need rescoring, so the comparison is rough.

| Version | Slowest search | Searches over 2.5 s | Slowest write |
| --- | --- | --- | --- |
| 429 after 2 s | 1.5 s, with little rescoring; 4.5 s | 0; 120 | 2.2 s; 3.8 s |
| With the changes of [write admission](write-admission.md) | 3.1 s | Not recorded | 3.6 s, in the first seconds |
| And limits that start at a quarter, with a slow start | 4.9 s; over 5 s | 33; 127 | 3.6 s; 2.3 s |
| And 429 after 1 s (chosen) | 3.3 s; 4.0 s | 15; 25 | 2.2 s; 2.2 s |

A node gets about 8 point reads a second from that store, so a search's own reads take 2 s or more. Refusing by the predicted end of
those reads would be next. Starting at 16 on every store failed a latency test: on S3, one search should start all its reads at once.

**Changes to the pacer.** A limit grew to its maximum under light load, so it did not hold back the next burst. It now grows only while
it is used. The idle latency drifts only while every limit is at its minimum, because above that a late sample is a queue that the
node can still shorten. Both were checked in simulated time only. The query engine's four pacers share one series of samples.

`Context::has_started_point_read` stays. With a flag for each call, a batch, or a search with `rescore` and `columns`, could be refused
after most of its reads.
