# A scan bound that holds on any data

## Problem

Release 0.1.0 had a recall of 0.56 to 0.89 on groups of similar rows, 0.4 on rarely used dimensions, 0.78 on copies of five vectors,
and 0.72 when a client deleted what it found. Its calibration shared those losses, so it reported none.

A property test reproduced each kind on 8,000 to 45,000 rows. One step of the search at a time was then made perfect, to see which
one lost the rows. Each figure is one run of 100 queries.

| Data | 0.1.0 | Bound 100 deviations wider | All cells scanned | Always rescored | Cause |
| --- | --- | --- | --- | --- | --- |
| Groups of 30, `dot`, 33,000 x 1,024 | 0.657 | 0.988 | | | Bound |
| Groups of 30, `cosine`, 44,000 x 768 | 0.905 | 0.973 | | | Bound; 0.977 without the longer query |
| Rare dimensions, 384-d | 0.888 | 0.991 | 0.915 | 0.891 | Bound; 0.984 without the projection |
| One normal component 1,000 times larger | 0.932 | 1.000 | 0.932 | 0.932 | Bound |
| Near-duplicates, spread 1e-4 | 0.841 | 0.841 | 0.841 | 1.000 | [Code precision](code-precision.md) |
| One discrete large component, results deleted | 0.486 | 0.486 | 0.486 | 0.943 | Code precision |
| Copies of five vectors, foreign queries | 0.930 | 0.930 | 1.000 | 0.930 | Cell selection |

## Groups: the error was biased

**Wrong guess:** that the rows of a group err the same way by chance. Chance would cost 1% on average, as it does for single rows.

The error of a sign code is unbiased only if the encoded vector is independent of the code's axes. A row's code describes its residual from
its cell's centroid, and that centroid is itself a sign code on the same axes. In a tight cell the residual is mostly what the cell's code
missed, so its signs correlate with the cell's, by -0.15. Under `l2` the row's offset cancels the product with the centroid. Under `dot`, or
with a lengthened cosine query, it does not, and a query near the cell is underestimated by about 0.09 of the cell's squared offset. That is
three times the margin at 1,024 dimensions, and the ratio grows with the dimension.

Rows' codes now have a rotation of their own. It costs one more lookup table for each query, and one rotation for each row of a build.
The two group cases rose to 0.98 and 0.99.

Chance still matters where few groups are large. Foreign queries share an offset, so one unlucky group fails most of them: 0.893 with six
groups of 5,000 rows. A tight cell therefore gets up to 1.5 more deviations, by the square of the share of its residual that all its
rows have. That share is about 0.1 in an ordinary cell.

## Rounding

With one large component, rows are far nearer to each other than to the origin, and rounding dominates the code's error.

| Change | 30,000 rows | 240,000 rows |
| --- | --- | --- |
| None | 0.932 | |
| Offsets come from the rounded factor and are rounded up; the tables' rounding counts three times instead of twice | 0.999 | 0.930 |
| The rounding of the cell's table counts by the cell's stored factor, and twice | 0.997 | 0.992 |

**Wrong guess:** that a correct variance would suffice. When all rows lie along one line, every query and cell meets the same table entries,
so the whole table gets one draw of the error.

## Outside the scan space

| Option | Verdict |
| --- | --- |
| Fold the dropped dimensions into the code by a random map, which is unbiased for any data | Not built. By calculation the deviation grows by 14% for stored-like queries and by 29% for cross-modal ones, whose 42% outside the scan space then meets the rows' whole variance |
| No projection | Twice the scan bytes at 768 dimensions. It is precision 1 |
| The Cauchy-Schwarz bound for every row | Not built. By calculation it is three times a cross-modal query's margin |
| **That bound for outliers only** | The sign of a row's factor flags it, at three more instructions a block |
| **A share of that bound for other rows**, which grows with the share of the scores' variance outside | Zero until about half of the query lies outside |

The two kept options took the rare dimensions from 0.888 to 0.979, and replaced the rules that widened the bound of drifted cells and overlays.
They miss sparse rows that each have a little on one rare dimension, because such rows and queries have the norms of ordinary rows and
cross-modal queries. Only the refined scores show the difference.

Outliers also defeat the choice of cells, whose scores see only the scan space. In real text with 97% of the rows cut to 96 of 384 dimensions, random queries
had a recall of 0.89, and 0.88 with the widest bound. Six times the clusters gave 0.91; 2.5 and 6 times the cells gave 0.957 and 0.99. A query whose best
rows are outliers now gets up to 6 times its targets. **Wrong guess:** that only novel queries need this, which left the recall at 0.90.

## The check

A row whose refined score exceeds its bound is a violation. If two of the ten results are violations, the search starts again with twice the
width. With a limit of three, sparse rows had a recall of 0.930; with two, 0.967. The check reads only the merged results of a round, so it does
not depend on how the round was split.

## Deleting what searches return

Every row that a search misses stays behind as one of the nearest, so the miss rate must fall as the deleted rows grow. Release 0.1.0 limited
the effort to four times, and the bound with it. Both limits are gone: the effort grows as the deleted rows to the power of 0.75, and the
bound's failure probability falls as their power of -1.3. A client that deleted 12,000 of 300,000 rows, ten at a time, now has 0.998.

| Width of the bound at 1,000 deleted rows | Lowest recall of a loop of 100 steps |
| --- | --- |
| 2.9 deviations | 0.894 |
| 3.3, at which the expected loss is 1.5% | 0.871, because one missed group of three rows stayed for 40 steps |
| **3.6** | Above 0.96 in 105 further distributions |

The seed round does not know the deleted rows yet. Restarting whenever the final count asked for half a deviation more cost 2.4 extra rounds at 200
deleted rows. The search now extrapolates the count from the seed round, and restarts only from about 600 rows, directly after that round: 1.1 extra rounds.

## Copies of few vectors

Training dropped all copies of a row, so five vectors shared one cluster. The error of a cell's score then ranked 300 cells of one vector before the
first cell of a nearer one. Training now keeps up to two clusters' worth of copies, which gives such a vector a cluster of its own and an exact score.
Counting tied cells in the stop rule would also work, but would scan every copy of a placeholder vector.

## Rows outside the trained radius

An independent search found a recall of 0 for up to a tenth of the `dot` queries, after rows from a distant region were appended. Under `dot` such rows are the
best results of many queries, but they join the nearest cluster, whose centroid and radius say nothing about them. The catalog now lists the 16 clusters with the
farthest such rows, and a search opens each one whose Cauchy-Schwarz bound reaches the k-th score. A dedicated overflow cluster would have needed no catalog field,
but would put all drifted rows on one shard.

## What the fixes cost

`fit_stop_rule --queries 800`, on the commits before and after format 2, one run each. The cost is that program's model of CPU time from the counted work, at the effort
that calibration chooses. Wall times on the shared machine varied twofold and decided nothing, and it has no instruction counter.

| Table | Queries | Recall before | After | Rows refined before | After | Cost before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Generated, 500,000 x 768 | Stored-like | 0.968 | 0.967 | 167 | 156 | 467 | 449 |
| | Cross-modal | 0.981 | 0.981 | 2,252 | 2,077 | 2,453 | 2,430 |
| | Nearest 200 deleted | 0.997 | 0.997 | 2,265 | 3,412 | 5,358 | 5,871 |
| Generated, 1M x 64 | Stored-like | 0.976 | 0.978 | 96 | 84 | 296 | 289 |
| | Cross-modal | 0.977 | 0.986 | 268 | 228 | 922 | 923 |
| Real text, 377,000 x 384 | Stored-like | 0.967 | 0.967 | 191 | 183 | 501 | 507 |
| | Nearest 200 deleted | 0.997 | 0.999 | 2,962 | 4,863 | 4,434 | 5,466 |
| Real image copies, 80,000 x 384 | Stored-like | 0.997 | 0.997 | 91 | 85 | 205 | 207 |

The model does not count the second lookup table or the decoding of short codes. In `vlake-bench static`, resident RAM stayed at 51 and 22 bytes a row, and the stored index at
839 bytes at 768 dimensions. At 64 dimensions it grew from 106 to 122.
