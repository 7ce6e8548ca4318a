# Soak

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

One hour of [the main job](../../docs/performance.md): 10M x 64, an append of 1,000 rows and a delete of 10 each second, rebuilds
back to back, GC with a retention of 60 s, and 1,000 checked searches a second.

```sh
VLAKE_MEMORY_LIMIT=6GiB taskset -c 2-4 python3 benchmarks/soak.py --vlake-bench target/release/vlake-bench \
  --output-directory /tmp/soak --store-directory /dev/shm/store -- --store /dev/shm/store --query-node 0-1 --index-node 2-3 \
  --rows 10000000 --file-rows 10000 --rate 1000 --seconds 3600 --seed 713 --client-threads 1 --recall-samples 1000
```

It ran on commit `841cf56`, on five cores of a busy AMD EPYC virtual machine, with the store in tmpfs. Resources are means of samples
that are 5 s apart. A latency is the median of that percentile in each second.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
| --- | --- | --- | --- | --- | --- | --- |
| Rows, thousands | 10,304 | 10,905 | 11,504 | 12,105 | 12,705 | 13,305 |
| Resident MiB, query node | 2,585 | 2,773 | 2,928 | 3,103 | 3,257 | 3,430 |
| The same in bytes a row | 263 | 267 | 267 | 269 | 269 | 270 |
| Resident MiB, index node | 1,540 | 1,844 | 1,913 | 1,932 | 1,978 | 1,991 |
| Open files, query node | 66 | 52 | 52 | 56 | 58 | 76 |
| Open files, index node | 79 | 80 | 80 | 79 | 80 | 79 |
| Stored bytes a row | 972 | 979 | 994 | 947 | 916 | 905 |
| Tombstones | 258 | 274 | 266 | 300 | 321 | 350 |
| Search p50, ms | 1.8 | 2.0 | 2.0 | 2.1 | 2.2 | 2.3 |
| Search p99, ms | 5.4 | 5.7 | 5.2 | 6.0 | 6.1 | 6.8 |
| Searches refused | 0 | 0 | 0 | 0 | 0 | 114 |
| Rebuilds | 34 | 33 | 34 | 30 | 28 | 26 |

| Whole run | |
| --- | --- |
| Searches answered; wrong; failed; refused | 3,599,378; 0; 0; 114 |
| Recall@10; cross-modal | 0.970; 0.969 |
| Search p50; p99; worst p99 of 5 s | 2.0 ms; 8.1 ms; 155 ms |
| Index lag p99 | 0.24 s |
| `verify` afterwards | No problem |

- The query node's memory and the latency grow about as fast as the table. The rest is level.
- Stored bytes include each generation of the last 60 s. The number of stored files grows by about 4.4 a second, because
  log entries and the table's data files are never deleted.
- All refusals fell into one second, 4 s before one of the 185 publications.
