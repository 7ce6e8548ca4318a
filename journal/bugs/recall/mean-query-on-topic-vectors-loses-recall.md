# Means of rows lost recall on topic vectors

**Found by** an independent tester of searches (a model).

**Symptom.** On 400,000 topic distributions, queries that were the mean of ten rows had a recall of 0.71 to 0.91, also after 10,000 of them in batches.

**Cause.** There were three.

- Calibration had lowered the effort to about 0.5, because stored rows passed with that. At an effort of 1, such a table had over 0.99.
- After its second round, a search stopped unless its own rule asked for 2.4 times the work so far. That lost rows as the table grew: see below.
- The monitor sampled only the first vector of a batch, and measured a search by id with its own row as a result.

| 2.7 million rows, `l2`, 100 queries: recall; rows scanned | Mean of 2 | Mean of 3 | Mean of 5 |
| --- | --- | --- | --- |
| A further round from 2.4 times the work | 0.960; 15,000 | 0.962; 28,000 | 0.980; 77,000 |
| That, and all clusters opened | 0.960; 16,000 | 0.964; 28,000 | 0.981; 77,000 |
| That, and twice the cells | 0.994; 49,000 | 0.992; 107,000 | 0.993; 264,000 |
| **A further round from 1.4 times the work** | 0.981; 24,000 | 0.981; 48,000 | 0.990; 116,000 |

**Fix.** The least effort is 1, and the rules that guarded lower ones are gone. An effort that an earlier version has calibrated counts as at least 1 until the table is measured again. A further round runs from 1.4 times the
work. The monitor samples every position of a batch, and leaves out the row of a search by id.

**Tests.** `mean_of_topic_distributions_finds_the_rows_with_many_topics` in `vlake-index`, and in `vlake-query` `search_effort_counts_only_if_a_current_calibration_has_met_the_target` and
`monitor_samples_whole_batches_searches_by_id_and_long_filters`. The fixes raised the limit of `search_finds_the_neighbors_and_estimates_their_distances` from 5,000 scanned rows to 6,500.
`search_scans_less_than_half_of_a_small_table` keeps the old limit as an expected failure: a search scans about 5,700 of 10,000 rows, and only work on speed can lower that.

## Cost

**At `bd0b443`, a search took 1.6 times the CPU time at 2,000 searches a second and 2.0 times at the peak, and the peak rate was half.** Recall@10 rose from 0.979 to 0.995.
[A later fix](rare-concept-queries-lose-recall-on-embeddings.md) costs more.
This compares `081f52b` with `bd0b443`, so it includes all fixes of recall and every other change between them. The table has 3 million generated rows of 64 dimensions, with an
append and a delete each second and rebuilds back to back. The commits ran alternately, three times, on an idle virtual machine of 32 AMD EPYC cores (CPU family 25). The tables have every run.

```sh
cargo build --release --locked -p vlake -p vlake-bench
export VLAKE_MEMORY_LIMIT=6GiB
FLAGS='--rows 3000000 --file-rows 100000 --adopt float16 --seed 937 --query-node 0-3 --index-node 4-7 --recall-samples 1000 --no-final-checks'
target/release/vlake-bench live --store $(mktemp -d -p /dev/shm) $FLAGS --rate 2000 --warmup-seconds 10 --seconds 30
target/release/vlake-bench live --store $(mktemp -d -p /dev/shm) $FLAGS --rate 4000 --warmup-seconds 5 --find-peak 100 --trial-seconds 3 --seconds 10
```

At 2,000 searches a second, no search was refused, and each run published 5 or 6 rebuilds. The CPU time is that of the whole query process. The slowest of a run's 30 appends is also their p99.

| Commit | Search p50, ms | Search p99, ms | Recall@10 | Cross-modal recall@10 | CPU ms a search | Append p50, ms | Slowest append, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `081f52b` | 1.6 | 4.3 | 0.9794 | 0.9790 | 0.75 | 4.9 | 10.7 |
| | 1.6 | 4.4 | 0.9769 | 0.9807 | 0.79 | 4.4 | 12.1 |
| | 1.6 | 4.3 | 0.9793 | 0.9838 | 0.81 | 4.0 | 7.9 |
| `bd0b443` | 2.2 | 6.8 | 0.9934 | 0.9882 | 1.24 | 8.0 | 14.7 |
| | 2.1 | 6.5 | 0.9946 | 0.9895 | 1.17 | 6.4 | 11.9 |
| | 2.2 | 6.8 | 0.9948 | 0.9899 | 1.22 | 6.6 | 14.6 |

Appends share the searches' 4 cores. These runs do not separate that from changes to the write path.

The second command finds the peak of the 4 cores, and then offers it for 10 s.

| Commit | Peak, searches/s | Then refused, % | Search p99, ms | Recall@10 | Cross-modal recall@10 | CPU ms a search | Append p50, ms | Slowest append, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `081f52b` | 9,000 | 0.9 | 83 | 0.9798 | 0.9831 | 0.44 | 29 | 46 |
| | 9,000 | 2.3 | 85 | 0.9803 | 0.9819 | 0.45 | 34 | 37 |
| | 10,000 | 0 | 38 | 0.9809 | 0.9793 | 0.39 | 28 | 43 |
| `bd0b443` | 4,125 | 0 | 13 | 0.9951 | 0.9871 | 0.92 | 20 | 36 |
| | 4,500 | 0 | 54 | 0.9946 | 0.9896 | 0.88 | 28 | 39 |
| | 4,750 | 0 | 33 | 0.9958 | 0.9923 | 0.82 | 23 | 47 |

No search failed and no answer was wrong in any run. Other sizes and dimensions, and sharded tables, were not measured.

An earlier measurement, made during the fixes, counted the work of each kind of query on a table of the same size. Both versions searched the same index, in batches over HTTP. The counts are exact. The CPU times are from
one run between two of the old version, on a very busy machine, and the new build had neither LTO nor the usual inlining, so they overstate the difference.

| Queries | Before: clusters; rows; CPU ms | After |
| --- | --- | --- |
| Like the rows | 76; 20,000; 0.23 to 0.29 | 252; 46,000; 0.9 |
| Cross-modal | 383; 150,000; 0.9 to 1.0 | 1,502; 171,000; 2.7 |
| A filter that matches 1% | 214; 71,000; 0.9 | 793; 90,000; 3.5 |
