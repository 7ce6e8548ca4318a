# Recall and cost of filtered searches

## The problem

Filtering 1,000 results in the client gave a recall of 0.86 for a tenant with 1% of the rows, and 0.12 with 0.1%. The aim was a recall of 0.95
without a setting from 100% of the rows down to 0.001%, wherever the matches lie, at three times the CPU of an unfiltered search.

All figures come from one run each of

```sh
cargo run --release -p vlake-index --example filters -- TABLE --effort EFFORT
```

with 100 to 400 queries for each class, so a recall is uncertain by about 0.005. The classes are random ranges, 5,000 tenants of Zipf sizes, the
nearest, farthest or random ones of 1,000 topics, and the *edge* of the table along one direction. The same queries served to choose the constants.
`text384` has 376,724 MiniLM embeddings. `12Mx64/200` has clusters of 200 rows, and so the 60,000 clusters of a table ten times its size.

## The design

An owner turns the filter into a bitmap for each segment and overlay of its round. Clusters, cells and blocks without a match drop out, and the
ordinary stop rule ranks what remains. Three things were added to it, each for a measured failure.

### 1. A listing round

If few clusters have a match, the search lists those in all shards, scores only their centroids, and scans all matches if there are at most 600. The listing
names the rows of each cluster with at most 8 matches, so later rounds do not evaluate the filter again. On 10M x 64, with a tenant drawn uniformly, the search
took 9.2 times an unfiltered one before that change and 8.3 after it. Those runs differed in their effort and in the machine's load, so the gain is not isolated.

**Listing the nearest shards first failed.** Shards were ranked by 16 sampled centroids, and listed until a multiple of the results' mean shard rank. It passed on
every table whose first listing covered nearly all shards. On `12Mx64/200` it did not:

| Random filter | Nearest shards first | All shards or none |
| --- | --- | --- |
| 0.3% | 0.945 | 0.993 |
| 0.1% | 0.930 | 0.995 |
| 0.3%, cross-modal | 0.920 | 0.962 |
| 0.1%, cross-modal | 0.937 | 0.988 |

The results of such a filter come from thousands of clusters, and those lie in most shards. A correct order of the shards would need the tree to find those clusters,
and then opening them costs no more than listing them. So a search now stays on the tree while that is cheaper, with its cluster targets divided by the share of
clusters that have matches, and otherwise lists everything. That also deleted four constants. The right column includes the lower growth limit of part 3.

### 2. Skew: filters that exclude the query's surroundings

The stop rule gives hard queries less than proportional effort, because easy ones make up for them. Under such a filter all queries are hard. On `text384`:

| Rule | All but the nearest 1% of topics | Farthest 50% | Farthest 10% | Cells for a filter of 100% |
| --- | --- | --- | --- | --- |
| Unchanged, effort 1 | 0.912 | 0.873 | 0.913 | 457 |
| A scan bound of 4 deviations, effort 1 | 0.915 | 0.870 | 0.915 | |
| Further rounds at 50% growth, and 8 times the mean rank, for every filter | 0.949 | 0.962 | 0.933 | 884 |
| The same with 12 times | 0.971 | 0.986 | 0.957 | 1,764 |
| Only if the nearest clusters have fewer matches than the others | 0.932 | 0.979 | 0.953 | 558 |
| **Only if their best 4 cells have fewer** | 0.962 | 0.986 | 0.963 | 558 |

The last four rows have an effort of 1.3, at which an unfiltered search scans 558 cells for a recall of 0.964. The first guess, that the scan bound fails for distant
rows, was wrong. Whole clusters were too coarse a signal, because an excluded topic is often a part of one.

### 3. Sparsity: few matches in each cluster

The seed round then has too few rows to predict ranks, and a third round ran only if a target grew by 140%. Cross-modal queries with 0.1% of 10M x 64 had a recall
of 0.944 at an effort of 1.1. A further round now runs at 40% growth, which gave 0.979 at an effort of 0.7, and each level visits at least 7 times the mean rank. Sparsity was first measured as a share of the rows, which
missed small clusters (0.931 on `12Mx64/200`); it now counts the matches in a cluster.

Every such query looks novel, so its least targets are high. Lowering them was tried, on 3M x 64 with clusters of 600 rows: stored-like queries with 1% scanned 1,587 cells
instead of 2,186, but took 3.1 rounds instead of 2.3 and no less time, and cross-modal ones with 10% fell from 0.973 to 0.955. It was not kept.

What was kept is a discount on the novelty, in proportion to the sparsity and only for a query whose nearest centroid is as near as a stored row's. With 1% of 10M x 64,
stored-like queries scan 1,800 cells instead of 2,789, at a recall of 0.988 instead of 0.994, and cross-modal ones are unchanged. Removing the novelty of such queries
altogether lowered `text768` with 10% to 0.960.

## Results

CPU time is relative to an unfiltered search in the same process, without HTTP, on shared machines. [The benchmark over HTTP](measurements/filters.md) has lower ratios.

Each cell has the recall and that ratio. The load changed during the runs: the same class has differed by a factor of three between two of them.

| Filter | `text768`, effort 1.3 | 10M x 64, effort 0.7 | The same, cross-modal | `12Mx64/200` | The same, cross-modal |
| --- | --- | --- | --- | --- | --- |
| unfiltered | 0.975, 1.0 | 0.981, 1.0 | 0.976, 1.0 | 0.984, 1.0 | 0.987, 1.0 |
| random 100% | 0.975, 1.4 | 0.981, 2.1 | 0.976, 1.6 | 0.984, 1.9 | 0.987, 2.1 |
| random 50% | 0.974, 1.6 | 0.989, 3.3 | 0.973, 2.7 | 0.992, 2.9 | 0.980, 2.5 |
| random 10% | 0.975, 2.1 | 0.989, 6.1 | 0.972, 2.4 | 0.984, 3.5 | 0.971, 2.5 |
| random 3% | 0.987, 2.6 | 0.990, 8.2 | 0.963, 2.8 | 0.987, 4.3 | 0.971, 2.6 |
| random 1% | 0.991, 2.3 | 0.988, 6.0 | 0.970, 2.9 | 0.983, 3.9 | 0.962, 3.0 |
| random 0.3% | 0.994, 1.8 | 0.986, 6.4 | 0.975, 2.9 | 0.993, 13.1 | 0.971, 5.4 |
| random 0.1% | 0.994, 1.2 | 0.987, 10.4 | 0.980, 2.2 | 0.995, 21.0 | 0.987, 7.9 |
| random 0.03% | 0.997, 0.9 | 0.993, 15.6 | 0.991, 2.3 | 0.997, 14.8 | 0.989, 8.1 |
| random 0.01% | 0.997, 0.6 | 0.998, 9.8 | 0.993, 1.6 | 0.997, 10.7 | 0.992, 6.3 |
| random 0.001% | 1.000, 0.3 | 0.999, 3.3 | 0.999, 0.4 | 1.000, 3.2 | 0.999, 1.7 |
| tenant, any | 0.998, 0.5 | 0.998, 10.0 | 0.998, 1.0 | 1.000, 9.8 | 0.999, 3.1 |
| tenant, by size | 0.994, 1.6 | 0.991, 10.8 | 0.979, 1.4 | 0.987, 10.8 | 0.975, 3.4 |
| near 10% | 0.976, 3.7 | 0.980, 7.6 | 0.974, 4.2 | 0.985, 2.6 | 0.985, 3.9 |
| near 0.1% | 0.996, 1.0 | 0.994, 3.3 | 0.992, 1.3 | 0.993, 2.7 | 0.986, 2.3 |
| near 0.01% | 0.996, 5.6 | 0.992, 11.3 | 0.989, 2.6 | 0.994, 12.0 | 0.985, 5.7 |
| topics 10% | 0.980, 17.5 | 0.994, 24.3 | 0.972, 7.4 | 0.990, 11.7 | 0.980, 5.3 |
| topics 0.1% | 0.996, 1.5 | 0.996, 11.1 | 0.996, 2.2 | 0.996, 12.4 | 0.998, 2.8 |
| far 99% | 0.981, 12.1 | 0.990, 12.1 | 0.978, 7.1 | 0.995, 6.1 | 0.987, 3.0 |
| far 50% | 0.988, 67.6 | 0.991, 205.2 | 0.983, 43.0 | 0.985, 142.8 | 0.986, 34.4 |
| far 10% | 0.973, 18.7 | 0.994, 202.2 | 0.991, 28.2 | 0.991, 144.0 | 0.985, 45.6 |
| far 0.1% | 0.993, 2.0 | 0.978, 10.1 | 0.977, 1.5 | 0.992, 14.2 | 0.998, 3.4 |
| far 0.001% | 1.000, 1.4 | 1.000, 14.2 | 0.998, 2.5 | 0.999, 39.9 | 0.999, 4.4 |
| edge 10% | 0.985, 7.5 | 0.992, 14.6 | 0.984, 4.3 | 0.995, 27.2 | 0.983, 7.9 |
| edge 0.1% | 0.995, 1.6 | 0.995, 11.0 | 0.996, 1.0 | 0.997, 11.3 | 0.994, 4.5 |

After later changes to the stop rule, commit `e845a6e` had a least recall of 0.974 on 10M x 64 and 0.967 on `12Mx64/200`. The first run had an idle machine. Its ratios
for stored-like queries were 1.9 to 7.7 with random filters, 5 with tenants, and about 100 with the farthest 10% or 50%.

## What bounds the cost

The target of three times is met in process only for random filters and tenants on the smaller tables. The tenth nearest of 1% of the rows is about the thousandth nearest of all, so its
neighborhood has about five times the clusters and cells of an unfiltered search's, and each costs a cache miss although it holds one match. Evaluating the filter is a fifth to a third of the time, and is mostly
cache misses too. A large set of matches far from the query is the worst case: centroids say little about which of its rows are nearest, and the search scans 15 to 27% of the cells of 10M x 64.

A comparison of two attributes has no postings, and decodes both values of each row that the other operands leave open. Over HTTP on 1M x 96, `x > u` took 71 ms and
`x > u AND u > 0.9` took 22 ms, against 1 ms without a filter.

What could be tried next:

- A cache of the matching rows' scan codes, packed into full blocks, for filters that repeat. It would save the evaluation, the heads of the segments and 15 of 16 scanned rows.
- For distant matches, cell centroids of the matching rows alone, in that cache.
- Fitting the constants of `FilterRule`. Stored-like queries get 0.99 where 0.965 would do.
- Live writes. Over HTTP the CPU time of a selective filter about doubles once deltas exist. Evaluating the overlays' groups explains only a part of that.

## When a search lists its clusters

If few of the seed round's clusters have a match, a further round *lists* the clusters of all shards that have one. The search then routes among those
alone, and scans all matches if there are at most 600. So a small tenant costs one dictionary lookup for each 65,536 rows, and three to five rounds instead of two.
On a table of 10 million rows the listing begins below half of the clusters, and on one of 4 billion below 0.4% of them. Above that share it is cheaper
to open more clusters in the order of the centroid tree. Either way the stop rule counts only the clusters and cells that have matches.

The column of ids takes no memory until a filter reads it. It then comes through the section cache, from the disk cache or the store.

## Correlated filters on the calibrated path

Their first run found [a loss of recall](bugs/recall/filters-share-a-stratum.md). [The docs](../docs/performance/filters.md) have the costs after its fix.

**Faster bitmaps.** With a filter of 0.1% on 5M x 64, finding the cells without a match was 13% of the profile, and copying and counting each cluster's bitmap about 7%. The first now compares ranks, and the second is one vectorized pass.
Rounds after a listing also skip the share of the best cells, which was 4% with 0.01%. I timed the three only together, in three alternating runs of conservative searches, in CPU ms. The machine had a load of 70 and no instruction counter, so the gain
of about a sixth is hardly above the noise.

| Filter | Before | After |
| --- | --- | --- |
| None | 0.9, 1.2, 1.0 | 0.9, 0.9, 1.1 |
| 13% | 6.0, 8.2, 8.0 | 5.8, 4.6, 7.4 |
| 0.1% | 4.2, 5.5, 5.4 | 4.2, 3.8, 4.9 |
| 0.01% | 2.0, 2.1, 2.3 | 1.3, 1.9, 2.1 |

**A second run** took the stored-like cases in turns, seven times, so that all met the same load. Its table had the same rows, and had learned all kinds of filters, which had raised some efforts.

| Filter | Recall@10 | Median CPU ms | Over no filter | Opened clusters |
| --- | --- | --- | --- | --- |
| None | 0.965 | 0.34 | 1.0 | 42 |
| Random 90% | 0.969 | 0.67 | 2.0 | 78 |
| Random 13% | 0.991 | 1.11 | 3.3 | 158 |
| Random 1% | 0.983 | 1.54 | 4.5 | 282 |
| Random 0.1% | 0.960 | 1.51 | 4.4 | 683 |
| Random 0.01% | 0.993 | 1.11 | 3.3 | 609 |
| Random 0.001% | 1.000 | 0.47 | 1.4 | 49 |
| Nearest 13% | 0.970 | 1.08 | 3.2 | 79 |
| Nearest 0.01% | 0.984 | 1.03 | 3.0 | 208 |
| `id IN` | 0.957 | 4.65 | 14 | 367 |
| `id NOT IN` | 0.966 | 1.45 | 4.3 | 42 |
| Integer attribute, `NOT IN` | 1.000 | 4.84 | 14 | 181 |
| String attribute, `IN` | 0.952 | 7.15 | 21 | 389 |

**Growth from 500,000 to 5M rows.** These factors are from the run in the docs. The load changed between the two tables, so only the counts are reliable: 90% took 0.25 ms on the smaller one, less than no filter. Every recall was 0.96 or more.

| Search | Stored-like: CPU time | Clusters | Scanned rows | Cross-modal: CPU time | Clusters | Scanned rows |
| --- | --- | --- | --- | --- | --- | --- |
| No filter | 1.3 | 1.6 | 0.6 | 1.4 | 3.1 | 3.2 |
| `k` = 100 | 0.9 | 1.8 | 1.3 | 1.6 | 3.0 | 3.2 |
| 90% | 5.4 | 2.0 | 0.8 | 1.7 | 2.9 | 3.2 |
| 13% | 2.2 | 1.7 | 1.5 | 3.0 | 3.2 | 6.2 |
| 1% | 1.6 | 2.2 | 1.7 | 2.1 | 2.0 | 1.4 |
| 0.1% | 2.6 | 3.5 | 3.2 | 4.8 | 3.3 | 3.4 |

**What stands in the way.**

- A selective filter needs the clusters of a far larger `k`: 680 to 830 for 0.1%, against 44 without a filter. Each takes 1.5 to 2 µs, which is what an opened cluster costs any search, and no other function has over 8% of the profile. The opened clusters
  grow 1.7 times with a filter of 13%, and 1.8 times with `k` = 100, so the same limit keeps both above a growth of 1.6. Only a cache of the matches' codes would avoid opening them.
- Remote matches scan 2.4 to 4.5 million of 5 million rows. At 3 ns a row, that alone is over 13 times an unfiltered search. An effort of 1 gave the farthest 50% a recall of 0.98 with 740,000 rows, and 0.2 gave the farthest 99% 0.99 with 83,000,
  so the common effort of 8 wastes a factor of 4 to 7 on those. Strata by the number of remote matches could recover that. Ranking a listed cluster by its number of matches too is the next thing to try for the farthest 1%.
