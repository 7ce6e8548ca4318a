# Catalog performance

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

All figures come from one 32-core AMD EPYC machine that ran other builds and tests at the same time.
Each is a single run. "S3 latency" is injected on every store call:
lognormal, with a p50 / p99 of 10 / 30 ms for a miss, 26 / 100 ms for a read and 40 / 150 ms for a write.

## Commits

Three ingest processes and one index process, S3 latency, rebuilds back to back. A commit is an HTTP append
of 1,000 rows of 64 dimensions with an idempotency key. Latency counts from the scheduled send time.

```sh
vlake-bench commits --store DIRECTORY --s3-latency --rows 300000 --rate 100 --writers 64 --seconds 30 \
  --query-node 0-5 --query-node 0-5 --query-node 0-5 --index-node 0-5
```

| Offered | Length | Load average | Achieved | p50 | p99 | Goal for p99 | Log entries | Rebuilds published |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1/s | 60 s | 10 | 1/s | 145 ms | 259 ms | 500 ms | 3.4/s | 26 |
| 100/s | 30 s | 11 | 99.6/s | 189 ms | 541 ms | 1.5 s | 16/s | 2 |

Each node has `VLAKE_MEMORY_LIMIT=3GiB`. [A saturated store](cluster.md#a-saturated-store) has the figures beyond capacity.

## Many files

`vlake-bench files --files N` fills an in-memory store, and then measures a cold start, searches, commits and
a GC round with S3 latency. The rows are in at most 10,000 of the files; the others have real records and no rows.

Both tables have a million rows of 64 dimensions. The load is 500 searches and 10 appends a second for 40 s.
The goals are latencies within 20% of each other, and a first answer within 5 s.

| | 1,000 files | 10 million files |
| --- | --- | --- |
| Log entries | 1,455 | 261,471 |
| Search p50 / p99 | 17.3 / 46.6 ms | 18.0 / 48.6 ms |
| Commit p50 / p99 | 158 / 430 ms | 183 / 473 ms |
| Start of a node to its first answer | 1.4 s | 1.1 s |
| Catalog cache after the run | 0.3 MB | 301 MB |
| Largest checkpoint root | 213 kB | 530 kB |
| GC round in a new process | 1.7 s, 458 reads, 3 lists | 3.7 s, 582 reads, 48 lists |

The cache holds mostly compressed paths. It gets about a fortieth of `--memory-limit`, so below
about 16 GiB a table of this size costs store reads for the paths of results. This benchmark does not check recall.

## Many nodes

See [64 and 200 processes](cluster.md#64-and-200-processes), and [Sizing](../../docs/sizing.md) for the price of the requests.

## CPU time

`vlake-bench catalog`, one thread, with a million files and a million live tombstones, at a load average of 150.

| Call | Mean time |
| --- | --- |
| Fresh head on a directory store | 3.0 µs |
| Path of a random file | 0.55 µs |
| `is_hidden` of a live id; of a deleted id | 31 ns; 138 ns |
| Commit of 10 files to an in-memory store, with its share of checkpoints | 39 µs |
| Commit of 10 deleted ids, likewise, while tombstones grow to a million | 231 µs |
