# Routing in a very large table

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

*Routing* finds the clusters that a search opens, and *assignment* finds the cluster of a new row. A table of 4 billion rows has 2 million
clusters. This benchmark trains a model of that size on 8M x 768 generated rows, 4 in each cluster, and searches it in one process.

```sh
cargo run --release -p vlake-index --example routing -- 8000000x768:1 --cluster-rows 4 --queries 500 --live-queries 500 \
  --vary /out_of_distribution_range/0=100,/out_of_distribution_range/1=101
```

The machine is a virtual one with 8 AMD EPYC cores and 32 GiB, and all cores work at once. Its speed varies by up to a factor of 2.

## Searches

Routing includes all that a coordinator computes for a search. Recall@10 is against brute force. Each time is the mean over 500 queries, and
its range is that of three passes. The machine was 1.6 to 1.9 times faster in one run than in another, on identical work.

| Queries | Run | Clusters opened | Recall | Routing, ms | Target, ms |
| --- | --- | --- | --- | --- | --- |
| Like the stored rows, with their usual budget | Fast | 170 | 0.954 | 0.41 | 0.5 |
| The same | Slow | 170 | 0.954 | 0.64 to 0.67 | 0.5 |
| Like the stored rows, with the budget that this table gives them | Slow | 2,248 | 0.995 | 4.2 to 4.8 | |
| Cross-modal | Slow | 2,974 | 0.970 | 8.2 to 8.9 | 2 |

With clusters of 4 rows, the stop rule takes every query for one that is unlike the stored rows. The option `--vary` above turns that off for
the first two lines. **Cross-modal routing misses its target,** because it reads 25 MB of memory. [The journal](../routing.md) has the
options that were tried, and results on real embeddings.

## The model

| What | Measured |
| --- | --- |
| Assignment, with the encoding of the row | 40,000 to 43,000 rows/s a core in the fast run, and 20,000 in the slow one. The target is 25,000 |
| RAM | 1,736 MB |
| Stored size | 1,721 MB |
| Decoding | 1.4 to 13 s on one core |
| Training on 4 rows a cluster, including their generation | 245 s on 8 cores |

A rebuild trains on 128 rows a cluster, so its training takes up to 32 times as long. An index node reserves twice the model's size for it.
