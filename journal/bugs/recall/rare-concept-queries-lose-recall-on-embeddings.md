# Queries on a rare direction that is no axis had a recall of 0.65 to 0.90

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** 300,000 embeddings of 128 dimensions were searched under `cosine`. Each of 24 random directions was in 20 rows with a weight of 0.5, and a query was an ordinary row plus 1.5 times one of them.
Recall was 0.87 to 0.89 while the status reported 0.998; 081f52b had 0.68. The table of [the earlier bug](rare-dimension-queries-lose-recall.md) had 0.84 under `l2` and 0.90 under `dot` if it was rotated.
A sweep over both weights found such losses on every kind of table that it tried.

**Cause.** There were two.

- The missed rows were in cells that the search did not scan. They hardly move their cells' means, and are too near their centroids to be extreme rows. Only the statistics of single axes made a search scan all cells.
- In a wide table most of such a direction lies outside the scan space. The bound allowed for that only in rows with four times the typical squared norm there, and pruned the others.

**Fix.** Nothing in the index tells whether such rows exist, so a search assumes that they do.

| Step | Rule |
| --- | --- |
| Measure | The query's *unexplained part* is what its angle to the nearest centroid has beyond that of the cluster's rows. That works under every metric. The distance of the results gives a second estimate, and the larger one counts |
| Clusters | A query with a large such part opens all, up to the limit for uncertain queries |
| Cells | A cell is scanned if a row that extends 1.25 of its radii along that part would reach the k-th score. A result far above its cell raises that length, up to twice |
| Bound | A row is an outlier from 1.5 times the typical squared norm outside the scan space. For the other rows, the bound grows by 0.9 of what they can gain there. An index node rebuilds an older projected model once, and the bound is wider until then |

The table has the lowest recall of a sweep, with 100 queries for each pair of weights: 0.75 to 3 in the query, and 0.3 to 0.8 in the rows. The constants were chosen on such tables.
The last line's rows had weights of 0.2 to 0.5 after the fix.

| Table | Before | After |
| --- | --- | --- |
| Embeddings with topics, 128 dimensions, `cosine` | 0.878 | 0.995 |
| Rank 12 in 128 dimensions, `l2` | 0.653 | 0.990 |
| The same under `dot` | 0.800 | 0.992 |
| The benchmarks' rows, 64 dimensions, `cosine` | 0.818 | 0.992 |
| The same with 768 dimensions | 0.804 | 0.982 |

With the real programs, a table like the reported one had 0.997 on one node, and 0.999 on four that shared its shards.

**Failed attempts.**

| Attempt | Result |
| --- | --- |
| A more sensitive check of heavy tails (the *surprise* in `cell_ranks.rs`) | 0.904 and 0.857 on the reported tables. It does not tell these queries from ordinary ones |
| A share of all cells that grows with the novelty | All cells already for a query weight of 0.75, and yet 0.95 under `dot` with unequal norms, where distances show no novelty |
| The distance from the nearest centroid, in radii | 0.82 on the benchmarks' rows. Distances between unit vectors are bounded, and wide clusters leave no room above the usual one |
| A wider bound alone, with the old limit for outliers | 0.974, and a cross-modal search of 768 dimensions refined a third of the table |

**Cost.** A cross-modal query is an ordinary row plus a direction that the rows lack, so it cannot be told from these queries, and pays the most.
Both versions searched one index of 3 million generated rows of 64 dimensions over HTTP, alternately and three times. The counts are exact. The CPU times are those of the whole process on a machine with
five to ten times more runnable threads than cores, so only their ratios mean something.

| Queries | `dfe20fa`: clusters; rows; CPU ms | With the fix |
| --- | --- | --- |
| Like the rows | 173; 29,000; 2.0 to 2.4 | 208; 82,000; 2.7 to 3.3 |
| Cross-modal | 1,368; 123,000; 5.8 to 7.4 | 1,388; 1,259,000; 14.7 to 17.4 |

With a fifth of the searches cross-modal, that is 1.7 times the CPU time. Wide tables pay more. On 200,000 x 768, a search like the rows scans 46,000 rows instead of 25,000. A cross-modal one scans all instead of 84,000, and
refines 26,000 instead of 2,300 until a rebuild has learned its offset.

A node whose index does not fit in its memory also pays with store reads and refusals. An independent tester (a model) measured that on a query node of 512 MiB without a disk cache, with S3's latency:

| Cross-modal searches | `081f52b` | With the fix |
| --- | --- | --- |
| 200,000 x 768: scanned rows; awaited store reads | 16,000; 1 | 177,000 to 198,000; 18 to 20 |
| 500,000 x 768, one client: median | 0.34 s | 1.4 to 1.6 s |
| The same, four clients: searches that miss the deadline and get 429 | None | 29 of 40, and 18 of 24 |

The fix stays, because a refusal is better than a wrong answer.

On an idle virtual machine of 32 AMD EPYC cores (CPU family 25), `081f52b` and `c311453` ran [the live benchmark](../../../docs/performance.md#targets) alternately, three times.
That includes every change between them. A search takes 2.3 times the CPU time at 2,000 searches a second and 5.1 times at the peak, and the peak rate is a fifth. At 2,000 searches a second:

| Commit | Refused, % | Search p50, ms | Search p99, ms | Recall@10 | Cross-modal recall@10 | CPU ms a search | Append p50, ms | Slowest append, ms | Rebuilds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `081f52b` | 0 | 1.6 | 4.2 | 0.9796 | 0.9791 | 0.68 | 3.7 | 13.2 | 6 |
| | 0 | 1.6 | 4.2 | 0.9803 | 0.9834 | 0.85 | 3.8 | 9.6 | 5 |
| | 0 | 1.6 | 4.0 | 0.9772 | 0.9817 | 0.84 | 4.0 | 11.8 | 6 |
| `c311453` | 0.2 | 4.9 | 64 | 0.9943 | 0.9976 | 1.87 | 21.6 | 42.0 | 3 |
| | 1.0 | 7.4 | 80 | 0.9961 | 0.9967 | 1.92 | 32.0 | 48.1 | 3 |
| | 0.6 | 6.9 | 84 | 0.9963 | 0.9962 | 1.94 | 30.2 | 53.5 | 2 |

The second command finds the peak of the 4 cores, and then offers it for 10 s. No search failed and no answer was wrong in any run.

| Commit | Peak, searches/s | Then refused, % | Search p99, ms | Recall@10 | Cross-modal recall@10 | CPU ms a search | Append p50, ms | Slowest append, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `081f52b` | 11,500 | 11.1 | 85 | 0.9773 | 0.9809 | 0.39 | 30 | 41 |
| | 10,000 | 0 | 52 | 0.9752 | 0.9790 | 0.39 | 26 | 43 |
| | 9,500 | 0 | 41 | 0.9773 | 0.9831 | 0.40 | 20 | 37 |
| `c311453` | 2,000 | 0.6 | 69 | 0.9960 | 0.9956 | 2.01 | 28 | 37 |
| | 2,063 | 0 | 49 | 0.9958 | 0.9963 | 1.88 | 23 | 41 |
| | 1,938 | 3.6 | 93 | 0.9954 | 0.9961 | 2.16 | 32 | 45 |

This fix left a limit of 4,096 clusters, which [a later one](large-tables-miss-rare-rows.md) removed.

**Tests.** In `vlake-index`, the tests whose names contain `rare_concept` or `rare_direction`.
