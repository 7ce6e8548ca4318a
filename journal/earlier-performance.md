# Speed and targets before release 0.3

These were the manual's figures until the planner, the cells and the dispatch were replaced. [Performance](../docs/performance.md) has the current ones, and defines the load.

## Targets

| What | Target | Measured | Result |
| --- | --- | --- | --- |
| [Main job](#the-main-job), 10M x 64 on 4 cores | 2x release 0.1.0, at p99 < 100 ms and recall 0.95 | A peak of 7,875 to 8,625 searches/s, 1.05x the release at the median | Missed |
| [Search in process](../docs/performance.md#against-other-indexes), 1 core | 2x the best clustered index at recall 0.95 | 0.5 to 1.9x in seven cases | Missed |
| [Live job against Lance](#against-lance) | 100x, p99 < 10 ms | 43 to 53x, at a p99 of 8.5 to 10.0 ms | Missed |
| [10M x 768, S3 latency](#large-tables-with-s3-latency), 16 cores | 20,000 searches/s, p99 < 100 ms | A peak of 4,250 to 5,000/s without rebuilds, 0.94x the release | Missed |
| [100M x 64, S3 latency](#large-tables-with-s3-latency), 16 cores | 30,000 searches/s, p99 < 100 ms | Release 0.1.0: 16,065/s at p99 112 ms. Not measured since | Open |
| [1 billion x 64 on many machines](measurements/cluster.md#many-machines) | 10,000 searches/s, p99 < 100 ms | 10,000/s at p99 362 ms for 150 s, through a lost node; recall 0.990 / 0.961. No rebuild meanwhile. [With rebuilds](measurements/cluster.md#a-rebuild-under-load), 60M rows on 16 small nodes had a p99 of 569 ms at 70% of their peak, and published in overload with appends under 1 s | Missed |
| [A sharded table](measurements/cluster.md#a-sharded-live-table), 2.5M x 768 on 8 machines | 16,000 searches/s, p99 < 100 ms, 9 calls | 10,000/s at p99 93 ms, with 9.5 calls | Missed |
| [A table's lifetime](measurements/lifetime.md) | 1.3x the CPU of a fresh build; no store read | A median before a fold of 1.27 to 1.31 at 1.3M rows, and of 1.69 at 4M rows on a busy machine; 0.02 reads a search | Missed |
| [A load that triples a table](measurements/build.md#bulk-loads) | p99 < 100 ms; none refused | p99 39 to 97 ms; 0.6% refused with 64 appending clients, and otherwise none | Met, but for those clients |
| [A first load of 100M x 64](measurements/build.md#bulk-loads) | p99 < 100 ms; none refused | p99 729 ms; none refused | Missed |
| [A node fails at 70% of peak](measurements/faults.md) | No failure on other nodes; p99 < 100 ms in every 5 s | Sharded, at 9,000/s: no failure and no refusal; the worst 5 s have a p99 of 164 ms | Missed |
| [Scan bandwidth](measurements/scan.md) | 70% of the read bandwidth | 70 to 86% with the usual codes; 63 to 111% with a bit for each of 768 dimensions | Met with the usual codes |
| [A fifth of the index in memory](measurements/queries.md) | Half of the rate | 38 to 50% at 768-d, 23 to 30% at 64-d | Missed |
| [Reads for a probed cluster](measurements/queries.md#reads-with-a-cold-cache) | Cold at most 2, warm 0 | 1.7 and 0 | Met, but see [deleted neighborhoods](measurements/queries.md) |
| [Filtered search](measurements/filters.md), 100% to 0.001% of the rows | Recall 0.95; at most 3x the CPU of no filter; 10x Lance | Recall 0.98 or more; up to 2.0x on 250,000 texts and 23x at 10M x 64; at least 29x Lance | CPU missed at 10M rows |
| [A short attribute with each result](measurements/filters.md#attributes-in-the-results), S3 latency | Within 20% of ids alone | Within 4% | Met |
| Index size a row | RAM 120 B and store 900 B at 768-d; 24 B and 130 B at 64-d | 49 B and 844 B; 22 B and 129 B | Met |
| Index lag, also during a rebuild | p99 < 5 s | 1.1 to 1.3 s on the large tables with S3 latency | Met |
| [Rebuild speed](measurements/build.md) | 2x the fastest peer; 22,000 rows/s a core at 768-d, 85,000 at 64-d | 4.1 to 7.4x in an [earlier peer comparison](peer-comparison.md#the-first-comparison), with 27,000 and 36,000 rows/s a core at 768-d and 204,000 at 64-d; down to 0.8x on an overloaded machine | Met in most runs |
| [Rebuild on 8 processes](measurements/build.md) | 75% of linear | 70 to 87% on one host, 49 to 65% on a faster one | Partly met |
| [Rebuild memory](measurements/build.md) | Under 512 MiB at 10M and 100M rows, at 70% of the speed | 415 and 480 MiB, at 68 to 100% and 59 to 65% | Memory met; speed missed at 100M |
| [Commits](measurements/catalog.md), S3 latency | p99 < 500 ms at 1/s, < 1.5 s at 100/s | 259 ms and 541 ms | Met |
| [10 million files](measurements/catalog.md) | Latency within 20% of 1,000 files | Searches +4%, commits +16%; first answer in 1.1 s | Met |

Each section below names the commit that it measured. The rows that link to other pages have the commit that those pages name, or else one
from `841cf56`, shortly before release 0.1.0, to `081f52b`. The index lag is from `841cf56`.

Other pages: [routing among 2 million clusters](measurements/routing.md), [a one-hour soak](measurements/soak.md), [a table's lifetime](measurements/lifetime.md), [faults and overload](measurements/faults.md), [kinds of search](measurements/queries.md), [filters and lookups](measurements/filters.md), [ingest](measurements/ingest.md), [sizing](../docs/sizing.md).

## The main job

10M x 64 live on a directory in memory, with one query process and one index process of 4 cores each, on an otherwise idle machine. Release 0.1.0 and
commit `f6c49f8` ran alternately. Each run offered its peak for 20 s, through a published rebuild. No answer was wrong.

```sh
VLAKE_MEMORY_LIMIT=12GiB vlake-bench live --store DIR --rows 10000000 --file-rows 100000 --adopt float16 --seed 936 \
  --query-node 0-3 --index-node 4-7 --rate 6000 --warmup-seconds 10 --find-peak 100 --trial-seconds 3 --seconds 20 \
  --recall-samples 1000 --no-final-checks
```

`--hold-peak` lowers the peak until it also holds for `--seconds` with nothing refused. `--costly conservative`, `large-k` or `id-filter` adds 2% of such searches, and reports them apart.

| Code | Peak, searches/s | Then answered, searches/s | Refused, % | p99, ms | Recall@10 | Cross-modal recall@10 | Searches a CPU second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 8,250 | 7,755 | 5.9 | 119 | 0.966 | 0.973 | 1,939 |
| | 7,500 | 7,491 | 0 | 113 | 0.971 | 0.971 | 1,907 |
| | 7,500 | 7,072 | 5.6 | 123 | 0.972 | 0.974 | 1,773 |
| `f6c49f8` | 7,875 | 7,837 | 0.3 | 78 | 0.974 | 0.980 | 1,985 |
| | 8,625 | 7,900 | 8.4 | 89 | 0.971 | 0.980 | 1,977 |
| | 7,875 | 7,863 | 0 | 25 | 0.977 | 0.974 | 2,098 |

That is about 1,970 searches a second for each serving core. The median peak is 1.05 times the release's, which is within the release's own range. A peak
from short trials is not always sustainable: only the last run held its peak within the p99 and without a refusal.

A search is [bound by memory](../docs/performance/scan.md#roofline), and scans 44,000 rows on average, where the release scanned 38,000. The cross-modal fifth of
the searches takes over half of the time.

## Against release 0.1.0

Stored-like queries on one core of an idle machine, in three alternating runs of the release and of commit `f6c49f8`, on tables of seed 935.

```sh
vlake-bench static --data DIRECTORY --store STORE --threads 16   # builds the table and measures its recall
taskset -c 2 vlake-bench static --data DIRECTORY --store STORE --seconds 4 --no-recall
```

| Table | Code | Median, searches/s | Slowest | Fastest | Recall@10 | RAM, bytes a row | Stored, bytes a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5M x 64 | Release 0.1.0 | 5,975 | 5,757 | 6,157 | 0.981 | 22 | 106 |
| | `f6c49f8` | 6,718 | 6,468 | 6,742 | 0.975 | 22 | 129 |
| 1M x 768 | Release 0.1.0 | 3,470 | 3,408 | 3,493 | 0.968 | 50 | 838 |
| | `f6c49f8` | 2,572 | 2,551 | 2,743 | 0.974 | 49 | 844 |

At 768 dimensions, stored-like searches are slower than in the release. They scan more rows, because a search now sets the threshold for its cells
in advance, so that a [sharded search](measurements/cluster.md#a-sharded-live-table) needs only two rounds. A repetition with commit `e845a6e`, built without LTO,
on a machine whose speed varied by a third, gave median ratios of 0.87 at 64 dimensions and 0.94 at 768.

On real embeddings, the release and commit `bcb65bf`, built without LTO, ran at the same time on one core of a busy machine, three times. The ratio
is that of their rates for stored-like queries. The images are SigLIP embeddings of clip art.

| Table | Median ratio | Lowest | Highest | Recall@10, release | Recall@10, `bcb65bf` | RAM, bytes a row | Stored, bytes a row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 336,000 texts x 768 | 0.99 | 0.92 | 1.01 | 0.971 | 0.969 | 49 | 844 |
| 377,000 texts x 384 | 1.05 | 0.85 | 1.11 | 0.973 | 0.968 | 40 | 451 |
| 377,000 texts x 64 | 0.97 | 0.90 | 0.97 | 0.983 | 0.977 | 22 | 129 |
| 33,000 images x 768 | 0.71 | 0.67 | 0.71 | 0.996 | 0.995 | 68 | 893 |

## Against Lance

2M x 64 live on a directory, with the same data and load, alternately on the same 6 cores of an idle machine. Lance's clients are closed-loop and in
process, and its recall is about 0.95 or below; both favor it. vlake's rate is the highest with a p99 under 10 ms in trials of 3 s, and its latency is from
20 s at that rate, through 3 or 4 rebuilds. No search was refused. vlake is commit `b6164c3`, built without LTO.

```sh
vlake-bench generate --rows 3000000 --dimension 64 --seed 933 --queries 20000 --output-directory DATA
taskset -c 0-5 benchmarks/lance_live.py DATA --seconds 20 --nprobes 40 120
vlake-bench live --store DIR --data DATA --rows 2000000 --query-node 0-5 --index-node 0-5 \
  --rate 6000 --warmup-seconds 10 --find-peak 10 --trial-seconds 3 --seconds 20 --no-final-checks
```

| System | Searches/s | p99, ms | Recall@10 | Cross-modal recall@10 |
| --- | --- | --- | --- | --- |
| Lance 15, IVF_SQ | 219 | 75 | 0.949 | 0.940 |
| | 261 | 61 | 0.956 | 0.935 |
| | 233 | 73 | 0.948 | 0.935 |
| vlake | 10,823 | 10.0 | 0.966 | 0.983 |
| | 11,196 | 8.5 | 0.969 | 0.987 |
| | 12,327 | 9.0 | 0.968 | 0.984 |

A search takes 0.35 to 0.37 ms of CPU, with the loading and calibration of rebuilds.

## Large tables with S3 latency

10M x 768 on 4 query processes of 4 cores, each of which holds the whole index, on an otherwise idle machine. The table was rebuilt under searches first.
The measured runs have writes, but no rebuilds. `--random-deletes` deletes random rows in place of a search's results. Release 0.1.0 and commit `b6164c3`
ran alternately, and each run offered its peak for 12 s. No answer was wrong.

```sh
vlake-bench live --store DIR --history FILE --rows 10000000 --file-rows 25000 --dimension 768 --adopt float16 --seed 934 \
  --query-node 0-5 --index-node 6-31 --random-deletes --rate 1500 --seconds 85 --no-final-checks
VLAKE_MEMORY_LIMIT=20GiB vlake-bench live --store DIR --history FILE --rows 10000000 --dimension 768 --seed 934 --s3-latency \
  --query-node 0-3 --query-node 4-7 --query-node 8-11 --query-node 12-15 --index-node 16-27 --client-threads 3 --random-deletes \
  --no-rebuilds --rate 8000 --warmup-seconds 4 --find-peak 100 --trial-seconds 2 --seconds 12 --recall-samples 300 --no-final-checks
```

| Code | Peak, searches/s | Then refused, % | p99, ms | Recall@10 | Cross-modal recall@10 | Rows scanned |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 4,750 | 0 | 76 | 0.966 | 0.966 | 83,000 |
| | 4,500 | 1.0 | 126 | 0.966 | 0.965 | 85,000 |
| | 3,875 | 0.1 | 76 | 0.969 | 0.964 | 86,000 |
| `b6164c3` | 4,250 | 0 | 95 | 0.989 | 0.960 | 157,000 |
| | 4,250 | 0 | 91 | 0.989 | 0.959 | 159,000 |
| | 5,000 | 7.6 | 131 | 0.987 | 0.957 | 161,000 |

A generation has one search effort. Here the cross-modal queries raised it to 2.45, so the other searches scanned far more rows than they needed. Cross-modal
searches have [opened more clusters](self-checks.md) since that commit, which addresses this; the table was not measured again. The rate also
depends on the host's memory bandwidth: on another host, the release answered 8,189 searches a second through two rebuilds.

100M x 64 was last measured shortly before the release, on the same 16 cores. It answered 16,065 searches a second at a p99 of 112 ms through a published
rebuild, and refused 0.8%. Recall was 0.987, and 0.963 for cross-modal queries.

Deleting the results of popular queries makes them [up to 12 times as costly](flat-queries.md).
[Bulk loads](measurements/build.md#bulk-loads) has the latency of searches while a table is loaded.
