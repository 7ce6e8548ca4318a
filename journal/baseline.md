# The baseline

Commit `b1fd8f3`, tagged `baseline`, is the first that ran the main job with every promise kept.
Later speed claims are measured against it.

All runs used 12 pinned cores of a 32-core AMD EPYC (Zen 5) virtual machine. Compilers kept the
other 20 cores busy, with a load average of 100 to 160, and shared the cache, the memory bandwidth
and the disk. The latencies and CPU times below are therefore worse than a quiet machine gives.

## The live job

Each run lasted 300 s, with 3 query processes, 2,000 searches a second offered, an append and a
delete every second, and rebuilds back to back.

```sh
NODES="--query-node 20-21 --query-node 22-23 --query-node 24-25 --index-node 26-29"
vlake-bench live --store DIR $NODES --rows 10000000 --seed 111
vlake-bench live --store DIR $NODES --data text768 --rows 340000 --file-rows 100 --commit-rows 100 --seed 112
vlake-bench live --store DIR ... --data mixed --rows 33000 --file-rows 100 --commit-rows 20 --seed 103
vlake-bench live --store DIR ... --data mixed --images-only --rows 16000 --file-rows 100 --commit-rows 9 --seed 104
```

The four processes of the `mixed` runs shared 2 cores, and 3 cores with `--images-only`. The runs
on real embeddings had their store on tmpfs.

| | 10M x 64, 10,000 files | text768 | mixed | mixed, images only |
| --- | --- | --- | --- | --- |
| Answered a second | 1,991 | 1,989 | 1,990 | 1,990 |
| Refused with 429, of 600,000 | 1,024 | 2,672 | 2,433 | 722 |
| Latency p50 / p99, ms | 2.1 / 30 | 2.4 / 80 | 5.9 / 82 | 4.4 / 56 |
| Worst 5 s window's p99, ms | 107 | 463 | 252 | 165 |
| Recall@10 | 0.964 | 0.968 | 0.983 | 0.990 |
| Recall@10, cross-modal | 0.964 | | | 0.987 |
| Rebuilds published | 15 | 44 | 57 | 134 |
| Append p99, ms | 167 | 367 | 303 | 207 |
| Index lag p99, ms | 216 | 208 | 224 | 201 |
| Searches a CPU second of the query nodes | 701 | 610 | 1,342 | 1,102 |
| Wrong answers, missing rows, changed data files | 0 | 0 | 0 | 0 |

After each run, `verify` was clean, the row count was the acknowledged one, a search found one row
of every file, and every file that existed before the run had the same hash.

## What failed on the way

- **Cross-modal recall.** On commit `69d37dd` it was 0.947 at 10M rows and 0.945 at 20M, while the
  unit tests' small tables passed. The baseline gives such queries a larger search.
- **Cross-modal recall again, at 100M rows.** A few commits after the baseline it was 0.938 to
  0.958 in four runs, and calibration did not finish within its timeout. The baseline keeps the
  recall promise at 10M rows, but not at 100M.
- **Refusals far below capacity.** A single stall of the shared machine was enough for admission
  control to answer 429.
- **text768 on one core for each query process** had a p99 of 342 ms and 4.6% refusals: at 1.4 ms a
  search, three cores were saturated. The table shows the rerun on two cores each.
- **The load generator** reused connections that the server had closed as idle, which failed one
  search in each of three runs. It now discards them.

## Reads with a cold cache

`vlake-bench cold-reads --rows 1000000 --seed 105`, on commit `8ad65cd`: the baseline's version of
this command gave all pieces of a cluster the same segment ordinal, and so searched the wrong cells.
For one search, with S3 latency, an index for each file took 1,000 reads, clusters in 25 pieces 900,
clusters in one piece 41, a vlake node that had just started 70, and a warm node none.
`docs/performance.md` has the table.
