# Rare queries that resemble measured traffic have a low recall (open)

**Found by** the project's own tests. The manual had stated it as a limit, and two tests had tolerated it.

**Symptom.** A class admits a query by its vector and by the rows that its search has found. Neither shows rows that it has missed.

| Expected failure | Queries | Recall before any audit |
| --- | --- | --- |
| `rare_queries_that_resemble_measured_traffic_keep_their_recall` | Each has ten rows in unrelated clusters that were moved toward it | 0.807 |
| `cross_modal_queries_within_a_wide_class_keep_their_recall` | An unmeasured modality lies within a class of very noisy queries | 0.936 |
| `foreign_queries_within_a_class_keep_their_recall_under_dot` | Unmeasured queries on a table whose usual ones need little effort | 0.912 |
| `queries_like_the_rows_within_a_class_keep_their_recall_under_dot` | On that table, new rows as queries, after samples that are stored rows with noise | 0.946 |

The second is fixed by [a least effort](seed-round-absorbs-effort-factors.md), with 0.964 to 0.982 on six indexes, and is an ordinary test now. The third had 0.900 to 0.940 on them, and the fourth 0.935 to 0.963.

These figures move with unrelated commits, which change the index's seed: the second and third were 0.949 and 0.907 later. So did the fourth set appear, and a fifth with 0.948 over 50 queries,
`seed 11153, nearest rows deleted before a rebuild`. On eight indexes of that table it had 0.942 to 0.976, and two of them missed 0.95. With the least effort, 32 indexes had 0.956 to 0.990,
and `queries_within_a_class_keep_their_recall_after_a_rebuild_drops_their_nearest_rows` requires 0.95 of three. The third and fourth are fixed by [a check of the last result](unmeasured-queries-lose-recall-under-dot.md), so only the first is an expected failure now.

Before that, the learned mode sent a burst of those two sets if they were below 0.936, the bound of 6ef9239c. On one index the foreign queries had 0.940 and got none. Then nothing corrected their stratum, and the same queries failed after the test's rebuild,
with 0.922. So did they on one of six other indexes. That is this bug again. The mode now has no burst and no exempt set.

Once such queries are frequent, the audits correct the stratum. Until then they lower the table's mean only by their share.

## More work in each search

These ran in the product, on the three tests. Each entry has the recall and the scanned rows. The tables have 100,000, 20,000 and 30,000 rows.

| Calibrated path | Planted rows | Wide class | Foreign, `dot` |
| --- | --- | --- | --- |
| As it is | 0.807 / 10,900 | 0.936 / 4,300 | 0.912 / 14,400 |
| It opens clusters as the conservative path does, up to 4,096 | 0.804 / 10,700 | 0.936 / 4,300 | 0.909 / 14,200 |
| It scans each cell of its clusters in which a row along the query's residual would be a result | 0.983 / 81,200 | 0.988 / 15,700 | 0.940 / 21,800 |
| Both | 0.994 / 90,700 | 0.989 / 15,700 | 0.944 / 22,000 |
| An effort of at least 0.25 | 0.807 / 10,900 | 0.938 / 4,300 | 0.912 / 14,400 |
| Twice the effort | 0.908 / 28,000 | 0.973 / 8,500 | 0.986 / 24,400 |
| Four times | 0.974 / 66,300 | 0.987 / 13,600 | 0.998 / 29,600 |

The check of the cells was my candidate for a sublinear fix. But it finds the planted rows only by scanning four fifths of the table, as more effort does, and it still fails the third test.
Twice the effort passes two tests, at twice the scanned rows of every search. I did not keep it: it is a wider margin, and the next distribution can exceed that too.

## A constant factor, and a rule that follows the results

These ran in the product on the planted rows, with 300 queries of each kind. The second design spends its work only where a result lies in a late cell: it scans a multiple of the highest rank among the results' cells,
up to four times the usual target. Each entry has the recall of the rare queries, their scanned rows, and those of ordinary cross-modal queries.

| Calibrated path | 100,000 rows | 1,000,000 rows |
| --- | --- | --- |
| As it is | 0.814 / 13,800 / 11,400 | 0.841 / 42,900 / 29,300 |
| Twice the effort | 0.911 / 33,300 / 24,800 | 0.905 / 115,600 / 71,200 |
| Four times | 0.974 / 74,700 / 50,000 | 0.959 / 305,000 / 157,000 |
| Twice the highest rank | 0.860 / 28,400 / 13,700 | 0.869 / 92,900 / 37,000 |
| Four times | 0.943 / 70,400 / 26,600 | 0.907 / 187,400 / 72,900 |
| Eight times | 0.975 / 86,300 / 43,500 | 0.928 / 241,200 / 124,300 |
| Eight times, without the limit | 0.981 / 101,200 / 49,800 | 0.934 / 299,100 / 148,200 |
| The conservative path | 0.997 / 85,800 | 0.996 / 640,400 |

The rule on the rank passes the test's table, and fails at ten times its size: the rows that a search has found do not show how late the others lie. Four times the effort passes both, but its recall falls with the size,
it scans 30% of the larger table for a rare query, and each ordinary search pays a factor of 5.4. I kept neither. A run on 5 million rows ended without a result, on a machine that was short of memory.

## A second cell, or an index of outliers

This is a throwaway prototype in NumPy: flat k-means cells of 32 rows with exact scores, generated rows of 64 dimensions, the planted rows of the first test, and 400 queries of each kind. Each entry has the scanned rows at which
ordinary cross-modal queries reach 0.97, the recall of the rare queries there, and the rows at which those reach 0.95.

| Index | 50,000 rows | 400,000 rows |
| --- | --- | --- |
| One cell for each row | 6,500 / 0.80 / 20,600 | 16,800 / 0.78 / 104,000 |
| The second nearest cell too, for the 20% with the largest residuals | 5,600 / 0.80 / 17,800 | 13,100 / 0.78 / 80,800 |
| For all rows | 7,500 / 0.81 / 25,200 | 16,300 / 0.78 / 127,100 |
| A second cell whose residual is orthogonal to the first, for those 20% | 5,300 / 0.84 / 13,900 | 11,800 / 0.83 / 46,100 |
| For all rows | 6,600 / 0.87 / 14,500 | 14,500 / 0.83 / 63,400 |
| Separate cells for those 20% | 9,000 / 0.87 / 17,000 | 24,200 / 0.81 / 86,800 |
| A scan of all of the 2% with the largest residuals | 6,800 / 0.82 / 19,700 | 22,200 / 0.82 / 88,700 |
| Of those 20% | 13,500 / 0.88 / 18,700 | 86,200 / 0.92 / 93,600 |

None reaches 0.95 at the effort of ordinary queries. I had expected the planted rows to have the largest residuals, but a tenth of them are below the 43rd and the 64th percentile, so no list of outliers has them.
In the best variant, the rare queries need 2.6 and then 3.9 times the rows of the ordinary ones, so that factor grows with the table.

That variant also saved ordinary queries 19 and 30% of their rows, for 20% more entries. It is a lead for speed, and it needs a new index format.
