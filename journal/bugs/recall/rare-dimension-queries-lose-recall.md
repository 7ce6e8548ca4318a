# Queries on a rare dimension missed the rows that use it

**Found by** an independent check of the previous recall fixes (a model).

**Symptom.** 240,000 rows varied in a subspace of rank 6, and each of 24 further dimensions was set in 20 rows. Queries with such a dimension had a recall of 0.50 to 0.76,
while the status reported 0.999. The same cause lost [short rows under `l2`](short-rows-are-missed-under-l2.md) and
[long rows under `dot`](deleted-outliers-hide-appended-rows-under-dot.md).

**Cause.** The search ranks clusters and cells by a mean and a radius, and stops at a multiple of the ranks at which it has found its best rows. One unusual row hardly moves
the mean or the radius of 32 rows, let alone of 2,000. So such rows have random ranks, and those that a search happens to find look like those of an easy query. The statistics of
the dimensions were meant to recognize these queries. But they come from 8,192 rows, which missed about half of the rare dimensions, and they only raised the work sixfold.

**Fix.** The decision now rests on the rows themselves, as far as that is affordable.

| Level | Before | Now |
| --- | --- | --- |
| Cells | Scanned by rank alone | Each segment has *extreme rows*: 16 for each 1,024, the farthest from the centroid and those that score highest for a query at the table's center. Opening a cluster scores their scan codes, and a cell is scanned if one of them may reach the k-th score |
| Clusters | Opened by rank alone | An *uncertain* query opens all, up to 4,096. It is one that is novel or rare, or whose k-th row is no nearer than the table's center. A result from the later half of those quadruples the limit, up to 65,536 |
| Rare dimensions | Six times the cells | All cells of those clusters. A dimension also counts as rare if the query has 500 times the training rows' share on it |

The extreme rows are derived from the factors in a scan section whenever it is opened. So no format changes, and existing indexes need no rebuild.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| Scan all codes for every novel query | A cross-modal search of 3 million rows would scan twenty times the rows, and the cost would grow with the table |
| Separate clusters for unusual rows | It needs a new model format and a rebuild, and appended rows of new topics would all land there |
| Scan a random sample of the unread cells | 20 rows of 240,000 are in no sample of a useful size |

**Failed attempt.** Extreme rows and uncertain clusters alone fixed the reported table, but gave 0.90 under `dot` on 1.2 million rows of rank 24 with a rare value of 2. Such rows are
only two deviations farther from their centroid than others, so half of them are not extreme. The third line of the table fixes that.

**What remains.** That line sees only the table's own axes. After a random rotation, the same kind of table with 1.2 million rows has 0.97 to 0.997 under the three metrics, and other weights had 0.84 until [a later fix](rare-concept-queries-lose-recall-on-embeddings.md). And above 4,096 clusters, an
uncertain query does not open all. With 25,000 small clusters, 40 short rows gave 0.91 under a fixed limit and 0.999 under the growing one. Three such rows gave 0.98, because a search often meets none of them.

**Cost.** Up to 2% more memory for scan sections. The time is in [the next entry](mean-query-on-topic-vectors-loses-recall.md#cost), for all fixes of recall together.

**Tests.** In `vlake-index`, `query_in_a_rare_direction_finds_the_rows_that_lie_far_out_in_it` has 0.29 without the fix, and
`query_on_a_rare_dimension_finds_rows_that_are_otherwise_usual` has 0.89. Both now have over 0.99.
