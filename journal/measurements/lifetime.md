# A table's lifetime

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

`vlake-bench lifetime` runs a scale model of the [production table](../../docs/sizing.md#4-billion-x-768) through 150 compressed days. Each day
adds 0.75% of the initial rows in 30 commits, with upserts and deletes, under open-loop searches. The day lasts until its merges, folds
and rebuild have ended. The CPU time of a search is then measured on the idle table, and compared with that of a fresh build, which is
interpolated between builds on the first and the last day.

The query nodes form one zone, and run in the benchmark's process. Their memory for the index, their disk caches, the largest merge, the
limit on tombstones and the budget of the recall monitor are scaled like the table. Timeouts are not scaled, and the store is a directory without injected latency.

```sh
vlake-bench lifetime --directory DIR > lifetime.json      # 4M x 768, a thousandth of production; needs about 70 GB
vlake-bench lifetime --directory DIR --upsert-share 0.1 > upserts.json
benchmarks/plot.py lifetime lifetime.json upserts.json --output lifetime.png
```

## Results

Commit `db4f3a7` ran each variant once at a third of that size, on an idle virtual machine of 8 cores. The store was in RAM and the disk caches were on a disk.

```sh
vlake-bench lifetime --rows 1300000 --store /dev/shm/store --directory DIR --day-seconds 1 --seed 8203 --upsert-share 0.1
```

![CPU time, latency, memory, stored bytes and written bytes over 150 days](lifetime.png)

The table has the median CPU time of a search over that of a fresh build. A fold begins at 8% delta rows.

| Delta rows, as a share of the base rows | With 1% upserts | With 10% upserts |
| --- | --- | --- |
| 0 to 2% | 1.15 | 1.07 |
| 2 to 4% | 1.18 | 1.19 |
| 4 to 6% | 1.18 | 1.19 |
| 6 to 8% | 1.27 | 1.31 |
| The highest day | 1.57 | 1.59 |

**The median just before a fold is at the target of 1.3, and 39 and 62 days exceed it.** A search scans a fifth of the cells of the clusters that it opens, but all
of their delta rows, so it then scans a quarter more rows. The clusters also grow until the rebuild on day 134, and the machine's speed varied.

| Quantity | With 1% upserts | With 10% upserts |
| --- | --- | --- |
| Failed deltas, merges, folds and rebuilds | 0 | 0 |
| Refused or failed searches, of about 47,000 beside the writes | 0 | 0 |
| Store reads of those searches | 812 | 786 |
| Median p99 of a day, ms | 10 | 10 |
| Highest p99 of a day, ms | 29 | 85 |
| Lowest recall@10, on six days | 0.968 | 0.972 |
| Most deltas at once | 123 | 114 |
| RAM of a delta row before a fold, B; a base row takes 48 | 64 to 70 | 65 to 68 |
| Highest index memory of a node, MB, with a share of 29.3 | 31.9 | 30.4 |
| Highest use of a disk cache, MB, of 650 | 567 | 546 |
| Bytes written for 4.5 GB of new vectors, GB | 33 | 32 |

**The searches are not free of store reads.** In a traced run of 26 days, 97% of the reads [rescored](../../docs/recall.md) results that the codes could not order, which a fresh
build does too. The index memory can exceed its share for a moment, because the share is divided again only after a delta has been loaded.

## At the full size

Commit `fe24319` ran the variant with 10% upserts once at 4M x 768. The machine ran other jobs and the disk caches were in RAM, so the CPU times are noisy.

```sh
vlake-bench lifetime --directory DIR --upsert-share 0.1 --seed 8204 --day-seconds 1 --threads 8 --index-threads 12 --passes 2
```

**This run misses the target of 1.3.** For the four shares of delta rows above, the median CPU time of a search was 1.30, 1.31, 1.39 and 1.69 times
that of a fresh build, and the highest day had 2.86. A search scanned 179,000 to 225,000 rows, because calibration doubled the effort for the cross-modal queries.

No build failed, and none of 54,652 searches was refused. The searches made 1,158 store reads, and their lowest recall@10 was 0.976. The p99 of the
median day was 21 ms, and that of the worst day was 420 ms. A delta row took 63 to 66 B of RAM, and a base row took 49 B.
