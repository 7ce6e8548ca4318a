# A search that checks its own pruning

**Partly superseded.** The checks for unusual rows now run only on [the conservative path](search-paths.md).

## Problem

After [the first fixes](scan-bound.md), about 2% of the property test's random tables still had a class of queries below 0.95, down to
0.81. Calibration could not see them: it measures stored rows and past searches, and these classes were neither.

## Method

A throwaway program built each table in memory and named the step that lost each true neighbor: an unopened cluster, an unscanned cell, the
bound, or the order of the codes. It ran 1,000 seeds of the property test, about 100 seeds with eight times the rows, and 200 tables of
`benchmarks/find_recall_failures.py`. 35 of these 1,300 tables missed. Each fix was tried on those, and for its cost on four ordinary tables:
generated 1M x 64 and 300,000 x 768, real text (375,000 x 384) and real text-to-image (33,000 x 768). Cost is the model of
`fit_stop_rule`, at a stored-like recall of 0.965. Each figure is one run of 100 to 2,000 queries.

## What lost the rows

| Seeds | Step and cause | Fix | Recall before | After | Ordinary cost |
| --- | --- | --- | --- | --- | --- |
| 2056, 2155, 2246 | Bound. With one huge component, rounding dominates, and a whole cluster gets one draw of it | The rounding error counts four times, not twice | 0.926 to 0.975 | 0.998 to 1 | 1% |
| 4479 | Bound. It ignored the centroid's part outside the scan space | The row's offset includes it | 0.297 in the delete loop | 1 | None |
| 844, 1007, 2392 | Bound. Sparse rows have their match outside the scan space | Rarity, below | 0.81 to 0.94 | 0.96 to 0.99 | None |
| 6001, 5191 | Bound, in the delete loop | Its failure probability falls as the deleted rows to the power of -1.8, not -1.3 | 0.951; 0.955 | 0.974 to 0.995 | Only among deleted rows |
| 609, 854, 2288, 2645 | Cells. A row on rare dimensions is one of 32 in its cell, and hardly moves the mean | Rarity | 0.84 to 0.93 | Above 0.968 | None |
| Script: 469, 564 | Cells. Heavy tails, or samples that are copies of a few rows | Surprise, below | 0.889; 0.920 | 0.98 to 0.99 | 4% on text and at 768-d |
| Script: 33 | Cells. The error of a cell's code exceeded the gaps between cells | Cells within 2.5 deviations of that error are needed | 0.894 | 0.993 | 1% of a cross-modal search |
| Script: 236 | Cells. Cells of one row gave a bonus of 0, so wide cells ranked last | A least bonus, that of isotropic rows | 0.901 | 0.98 to 0.99 in three builds | None |
| 6003 | Cells. Overlays held the best rows, which have no rank, so the rule saw no need to go on | Their share counts as drift | 0.85 | 0.99 | None |
| 3043, 3069 | Cells under `dot`. The longest rows win, and a root mean square hides them | A power mean of higher order as the radius | 0.978; 0.932 | 0.994; 0.953 | A gain of 0 to 8% |
| 3492 | Clusters. A group is found or missed whole, and `min_growth` stopped at half of the target | Results in one cell lower `min_growth`, and widen the bound and the check of the cells | 0.954 | 0.987 | 3% of a cross-modal search at 768-d |
| 610, 2198 | Codes. Rounded rows tie in clumps, which the mean density hides | The loss is also estimated from the actual gaps, for all rows | 0.934; 0.936 | 0.976; 0.988 | 1 to 2% of cross-modal searches at 768-d were rescored. Limits of 0.033 and 0.08 for novel queries, in place of 0.03 and 0.07, leave seed 610 about 0.967 |
| 2810, 6028 | Codes. Distinct rows had equal `f32` scores, and counted as copies | Fine codes are scored in `f64`, and a score's deviation includes its rounding | 0.921; 0.955 | Above 0.99 | None in the counts |
| 6239 | Codes. The tenth of hundreds of tied estimates lies far above its true score | The window of the rescore grows with the ties | 0.851 in the delete loop | Above 0.99 | None |
| 826, 873 | Calibration. Under `dot` with a large offset, all queries are one query | The least effort follows the overlap of the queries' neighbors, and an effort above 2 also tightens the codes' limits | 0.905 to 0.945 | Above 0.99 | None |

Two smaller changes add margin on rows without structure. A novel query's narrower bound now applies only with a projection, whose model
overstates the error: that costs a 64-d cross-modal search 6%, and removes its loss of 0.005 in the bound. The rank's exponent rose from 0.7
to 0.8, which costs 1%.

## Heavy tails

The rows of seed 609 that use the rare dimensions were spread over all cells. The found ones had a mean rank of a fifth of the scanned cells.

| Option | Seed 609 | Ordinary cost | Verdict |
| --- | --- | --- | --- |
| None | 0.87 | | |
| A `min_growth` of 0.5 | | 1 to 4%, 12% cross-modal, and up to 0.3 more rounds | No |
| Always scan 7 times the mean rank | 0.989 | 20 to 33% | No |
| Scan the cells whose gap to the k-th score is within 30% of the results' | 0.917 | 3 to 20% | No |
| **Surprise**: scan 10 times the mean rank if the results lie about 9 deviations of the cells' means above their cells | 0.99 | 4% | Kept, but seeds 2288, 2473 and 2645 stayed at 0.87 to 0.91 |
| Cells of their own for rows with a large Mahalanobis distance | Not built | A matrix product for each row of a build | |
| The Cauchy-Schwarz bound for any query that lies mostly outside the scan space | Fixes sparse rows | Triples real text-to-image queries, which have over 70% there | No |
| **Rarity**: the model has each dimension's kurtosis, and a query on heavy-tailed ones gets six times the targets and that bound | Above 0.968, also for those three | None | Kept |

**Wrong guess:** that a search can always see its own loss. If rare rows fill a few cells and are scattered over the others, the found ones have
the first ranks, exactly as for a query near a group. Only the model knows the difference. Real and generated embeddings have a kurtosis
ratio of 0.93 to 0.99, and the failing classes 2.6 to 14. The ratio is relative to the table's own rows, so that a table of sparse vectors does not pay
for every query. Rarity sees only the table's axes; surprise does not depend on them.

**Wrong guess:** that late ranks identify a failing query. The hardest fifth of ordinary queries has the same ranks, and the rule gives those up on purpose.

**Wrong guess:** that the cells of copies should count once in every rank. They still use up the target, so seed 6398 fell from 0.998 to 0.862.

Promoting narrow cells whose mean reaches the k-th score, and a higher power mean for clusters, changed no failing class.

## Calibration

A class of made-up queries, each value from another row, was tried as a stand-in for unseen classes. It had 0.984 on the table where foreign queries had
0.932, and its searches cost up to 25 times a stored-like one. It was not built.

That class does show why novel queries keep their fixed effort. On 1M x 64, half of it gives cross-modal queries 0.966 in place of 0.989, for a third less
cost, but takes the made-up class from 0.973 to 0.925. An effort that is calibrated on one novel class would break the promise for the next. It would have
to apply only to queries in the direction of the measured ones.

A first generation used to keep an effort of 1, and narrow tables then had a recall of 0.99. Calibration now starts from the least effort. On 169 tables
of up to 310,000 rows, an effort of 0.42 with a target of 0.97 for stored rows added one miss to two, at 0.945. So an effort below 1 needs 0.975 until live queries
are known, and is not chosen if the stored rows have near-duplicates that real queries may lack. A table that then doubled without a rebuild had 0.937 for its old topics,
so such an effort also returns to 1 in clusters that have outgrown their training, among drifted rows, and under a selective filter.
That class had only 0.951 at an effort of 1, so grown clusters also count as half of the drift.

**Wrong guess:** that this margin protects other classes on any table. In 1,050 fresh seeds of 30,000 rows or fewer, seeds 9450 and 11153 then had 0.94 and 0.91, and about
0.987 at an effort of 1. So a table needs 250,000 rows for a lower effort. A `min_growth` of 0.3 also fixed both,
but adds a round to many ordinary searches. Requiring 15 times the mean rank once a search has scanned 30% of the table fixed neither.

A stored row finds itself, and that one row raised the surprise of a calibration's searches. They got more cells than real queries, so the surprise now leaves out the best row.

## Fresh seeds

On the final rules, 600 fresh seeds of the property test had no miss. Seed 11453 of an earlier range has 0.946 on its 100 foreign queries, and 0.966 on 2,000.

With `VLAKE_RECALL_SCALE=10`, two of about 40 tables failed, both only in the loop that deletes its results 300 times.

| Seed | Recall | Cause |
| --- | --- | --- |
| 3293 | 0.745 | The unopened rest of the clusters was smaller than `min_growth` asks for. That limit now falls with the deleted rows |
| 15009 | 0.783 | Rounded rows with one large component tie by the thousands, and were lost at the edge of the rescore's window. It now grows with the logarithm of the ties, not its root, up to 12 deviations. A higher limit on the rescored rows changed nothing |

The two now have 0.992 and 1.

## Clusters against cells

On 10M x 768, cross-modal queries had 0.96, and calibration raised the one effort to 2.45 to lift them, which tripled the stored-like work. On 4M x 768
they lost 0.014 in unopened clusters, 0.004 in unscanned cells and 0.009 in the codes, while the effort buys mostly cells. `fit_stop_rule --fit TABLE
--queries 1500 --live-queries 400 --min-effort 0.45 --vary ...` gave this cross-modal recall and cost, one run each:

| Novel queries | 6M x 768, seed 935 | 10M x 64, seed 936 | 1M x 64, seed 937 |
| --- | --- | --- | --- |
| Before | 0.969; 2,066 | 0.978; 1,627 | 0.984; 843 |
| 1.37 times the clusters, 0.8 times the cells | 0.972; 2,064 | 0.977; 1,646 | 0.980; 830 |
| That, and a bonus factor of 1.4 | 0.973; 2,031 | 0.973; 1,515 | 0.979; 794 |
| That, with 0.63 times the cells | 0.968; 1,809 | 0.966; 1,379 | 0.972; 738 |

On another 6M x 768 table, 1.5 times the clusters alone gave 0.977 for 0.966, and 1.5 times the cells 0.968. More branches and a wider bound on the centroids or the rows gave nothing.

The second row's clusters are kept. Its cells are cut less, and mostly by a smaller exponent of the table's size, because a small table without structure opens all its
clusters and has no cells to spare. That mixture was not measured by itself. A novel query now follows the effort to the power of 1.2, not 0.8.

## The cost against release 0.1.0

`vlake-bench static --threads 1` on an idle virtual machine, three alternating runs, at commit e437f87. That includes the faster scan and the filters of the same
day, and precedes the shift from cells to clusters. The release was built with LTO and the commit without, which favors the release.

| Table | Queries | Release 0.1.0, searches/s | Recall | e437f87 | Recall |
| --- | --- | --- | --- | --- | --- |
| 5M x 64 | Stored-like | 5,509; 7,890; 7,191 | 0.980 | 5,339; 6,584; 6,952 | 0.978 |
| | Cross-modal | 1,082; 1,621; 1,122 | 0.974 | 1,758; 1,832; 1,756 | 0.980 |
| 1M x 768 | Stored-like | 3,312; 3,644; 3,794 | 0.968 | 2,849; 3,069; 3,357 | 0.970 |
| | Cross-modal | 412; 411; 445 | 0.978 | 479; 468; 539 | 0.976 |

Stored-like searches at 768 dimensions are 12 to 16% slower, and scan 31,000 rows in place of 21,000. The checks account for about 7% more rows. Most of the rest is the
price of [one fused round](seed-round.md), which predicts its cells' threshold and cannot pick them. A bonus factor of 1.35 would save 3 to 4%; it was not run
against the random tables.

## All checks of a search

| Step | The search sees | It then |
| --- | --- | --- |
| Choosing cells | Unscanned cells may be within the error of the cells' scores, or the results lie much farther above their cells than normal tails allow | Scans more cells |
| | The mean score of a cell's rows may reach the k-th score, within the error of the cell's code | Scans that cell, whatever its rank |
| | Which centroid is nearest, except under `dot` | Scans that cluster whole, because a row that equals the query is in it |
| | A result that is no copy lies in a cell with less than a quarter of its cluster's radius | Scans that cluster whole, because the codes cannot rank such cells |
| | An *extreme row* of an opened cluster may reach the k-th score. These are the 1 in 64 that lie farthest from its centroid, or score highest for a query at the table's center | Scans that row's cell, whatever its rank |
| | The query lies at a wider angle from the nearest centroid than that cluster's rows do, or farther from its results | Scans each cell in which a row could reach the k-th score by pointing along the query's remaining part |
| | Most of the best rows were appended since the last fold | Opens and scans 2.5 times as much |
| Pruning by the scan codes | Results score above their bounds, or many deleted rows are nearer than they are | Starts again with a wider bound |
| | That remaining part lies outside the scan space | Widens the bound by what a row can gain there |
| Ordering by the 8-bit codes | Rows near the k-th are within the codes' error of each other | Rescores them from the data files |
| | A row that almost equals the query is behind the k-th by no more than its code's error, or a row's error spans `k / 2` near-duplicates at the k-th, and at least five, that have more precise distances | Rescores the rows that can be results, and scans the uncovered files again |
| | Several indexed rows at the k-th, such as copies or near-duplicates, are within their codes' error of several uncovered rows | The same |
| | Rows with equal codes turn out to have different distances | Starts again, and rescores all rows with such codes |

These are the responses to each kind of unusual data.

| Data | What vlake does | Cost |
| --- | --- | --- |
| Near-duplicates | Keeps 16 bits of each value of those rows | Twice their stored bytes |
| Many rows that differ by less than about 0.4% of their distance from the centroid, as when one component is 100,000 times larger than the others | Keeps the vectors of those clusters in the index | Five times their stored bytes, and a search scores all rows of such a group |
| A few such rows, or such rows that were added since the last rebuild | Rescores up to 20,000 of them from the data files, and scans the table exactly if there are more | Store reads, unless the vectors are cached. The exact scans last until the next rebuild |
| Near-duplicates or copies of an indexed row that were appended since the last rebuild | Rescores that row and the results, if its code cannot tell whether it is one of them | Store reads, unless the vectors are cached |
| A query or a result about 10^11 times farther from the table's center than its rows. Under `dot`, a tenth result 10^9 times farther | Scans the table exactly | As for `exact` |
| Under `dot`, fewer results that are over 10^6 times farther | Rescores those from the data files | One store read for each row, while its vector stays cached |
| Under `dot`, rows that are nearly orthogonal to the query, and longer than its results | Rescores those, and searches again if they have displaced results. Scans the table exactly if they displace several hundred | The same reads, and at least twice the time |
| Queries on dimensions that the training rows hardly used | Scans the codes of all rows | Time |
| Rows on such dimensions | Scans up to six times the cells, and refines most scanned rows | Time, until the next rebuild |
| Queries that are far from all rows, or near their center, as cross-modal ones and means of rows are | Opens all clusters | Time that [grows with the table](../docs/recall.md#large-tables), and a call to every owner |
| Queries with a large part that no cluster accounts for, as cross-modal ones and those on a rare concept have | Scans the codes of a third to all of those clusters' rows. If that part lies outside the [scan space](../docs/format/index.md#model), refines about a tenth of them | Time that grows with the table. Store reads and 429 if the index is not cached ([figures](measurements/recall.md#queries-of-another-modality)) |
| Under `dot`, 16 or more clusters with a row that is longer than their others, live or deleted | Opens all clusters | Time that grows with the table, for every conservative search. Use `cosine` if all norms are equal |
| Under `dot`, rows of equal norm with a large common offset | Scans each opened cell whose code cannot exclude it | Time: about six times the scanned rows of `cosine` at a mean cosine similarity of 0.97 |
| A few rows that are the results of most queries, as under `dot` with a large offset or very unequal norms | Raises the effort, up to 16 if all queries have the same results | Time, and store reads for near ties |
| Many deleted rows nearer than the results | Scans more and widens the scan bound. From 100 to 200 such rows, rescores from the data files | Time that grows with those rows, and store reads |
| A filter that excludes single ids, as `id NOT IN (...)` does, or the rows next to the query | Counts those rows as deleted ones | The same |
| A filter that excludes single values of an attribute | Counts each value as a deleted row that may be nearer than the results | The same |

A query that is unlike the stored rows first opens up to 4,096 clusters, which hold about 8 million rows. Each further round opens four times as many, for as
long as the later half of the opened clusters has a result, or over 1% of the cells that could hold one. So such a search can read the whole index, whatever its size.
