# Kinds of search

These measurements are of commit `081f52b` or an earlier one, unless a section names its commit. The search and the build have changed since.
[Performance](../../docs/performance.md) has the current figures.

Searches a second in process, on 4 cores of a 32-core AMD EPYC virtual machine, with closed-loop clients, uniformly drawn
stored-like queries and a store on tmpfs. Each figure is the median of three runs. Recall is against `exact` on 200 queries, at the
search's `k`. The journal has the reasons for [the query path](../query-path.md) and for
[reads from the disk cache](../disk-cache-reads.md).

## With the whole index in memory

The three commands ran at the same time, beside other work, and single runs differed by up to a factor of three. So the
table shows only large differences: string ids cost nothing that it can resolve. Recall was 0.967 or more in every run.

```sh
vlake-bench paths --seconds 1 --seed 53
vlake-bench paths --seconds 1 --seed 53 --uncovered-rows 100000 --string-id-size 36
vlake-bench paths --seconds 1 --seed 53 --uncovered-rows 100000 --rows 1000000 --dimension 768
```

| Search | 2M x 64 | With string ids of 36 bytes | 1M x 768 |
| --- | --- | --- | --- |
| Default | 14,634 | 20,623 | 11,040 |
| `k` = 100; 1,000 | 3,958; 1,503 | 8,224; 1,079 | 3,467; 745 |
| Batches of 100 | 23,819 | 20,186 | 11,363 |
| `rescore`, with some of the vectors cached | 6,069 | 5,838 | 4,284 |
| `columns` | 1,763 | 2,138 | 1,577 |
| `exact`; in batches of 100 | 7; 162 | 7; 144 | 1; 48 |
| Tombstones on every second row | 11,741 | 12,126 | 7,065 |
| Pinned to the current generation | 18,488 | 19,952 | 13,115 |
| Pinned to a replaced one, from the section cache; with `k` = 1,000 | 8,956; 1,347 | 10,394; 1,273 | 6,636; 642 |
| No index node, after 3.6M; 100,000; 100,000 more rows | 119 | 8,648 | 293 |

## With less memory than the index

```sh
vlake-bench memory-limit --seed 51 --rows 1000000 --dimension 768
vlake-bench memory-limit --seed 51 --rows 5000000
```

Recall was the same at every limit: 0.978 at 768 dimensions and 0.985 at 64. The percentages are of the first row in the same
run. The disk cache was on ext4, and **the page cache held its files**; that memory is outside `--memory-limit`.

| Memory | 1M x 768 | 5M x 64 |
| --- | --- | --- |
| The whole index | 11,715 | 19,366 |
| The query engine has 1/3 of the index size | 7,798 (58 to 67%) | 12,136 (59 to 65%) |
| The query engine has 1/5 | 7,342 (55 to 63%) | 8,614 (38 to 47%) |
| The query engine has its share of a `--memory-limit` of 1/5 | 5,297 (38 to 50%) | 5,608 (23 to 30%) |
| The query engine has 1/20 | 4,224 (30 to 36%) | 5,520 (27 to 30%) |
| The query engine has 1/5, and there is no disk cache | 74 | 286 |

The target at a fifth is half of the rate. It is met where the scan sections fit, and each refined row costs one system call.
At 64 dimensions those sections alone are a fifth of the index, and the engine gets only a third of limits as small as these.
The node then reads the selected cells from the disk cache too.

When another process kept dropping the files from the page cache, two cores answered 510 to 535 searches a second on
400,000 x 768 at a recall of 0.982, against 3,984 with the files in it.

## Default searches that read data files

When a query's nearest rows have been deleted, the index may be unable to order the remaining ones, and
the search rescores them from the data files. Their vectors are then cached. Over 5 minutes of deleting
the results of popular queries on 2M x 64, at 400 searches a second, that was 0.03 reads a search.

## Reads with a cold cache

1M x 64 in 1,000 files, S3 latency, 100 searches, one at a time, in one run: `vlake-bench cold-reads --seed 725`. All layouts
use vlake's codes and search. The first three keep their directories in memory, read up to 256 ranges at once, and their
latency counts only the waits for the store. The search is not calibrated for the first two.

| Layout | Reads | MB | p50 / p99 ms | Recall@10 |
| --- | --- | --- | --- | --- |
| An index for each file | 1,000 | 106 | 244 / 336 | 0.952 |
| Global clusters, each in 25 pieces | 1,496 | 13.5 | 461 / 1,130 | 0.968 |
| Global clusters, each in one piece | 68 | 14.3 | 185 / 487 | 0.983 |
| vlake, on a node that has just started | 112 | 7.7 | 416 / 913 | 0.975 |
| vlake, on a warm node | 0 | 0 | 11 / 32 | 0.975 |

The first row grows with the number of files, and the others with the 60 to 68 clusters that a search probes. A new node
takes 1.7 reads a cluster, the model and the directories included. It reads in several dependent rounds, so only a warm
node meets 100 ms. The recall monitor is off here: on a new node it repeats the first search, which adds about 140 reads in the background.
