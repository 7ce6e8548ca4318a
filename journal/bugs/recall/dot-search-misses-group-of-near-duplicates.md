# Under `dot`, a search for a stored vector missed that row and all its near-duplicates

**Found by** an independent tester of histories and recall (a model). On 200,000 fully indexed unit rows with a mean cosine similarity of 0.97, 14 to 33 of 100 searches returned no row of the query's
group of 60, while `meets_target` was true.

**Cause.** The group's cluster was opened, but its cell was not scanned. A cell's priority is its score plus a bonus times its radius. Under `dot` the error of a cell's score grows with the query's whole norm,
and not with its distance, so with a large offset the least bonus far exceeds the differences between the scores. A narrow cell gets almost no bonus. It ranked behind most wide cells even if its score was above the k-th.
The stop rule sees only the ranks of the cells in which it has found rows, so nothing showed the loss. Queries near a group failed in the same way.

**Fix.** Under every metric, a round scans each cell of the opened clusters whose rows' mean score is estimated above the k-th key, or at most 3.5 standard deviations of that cell's own error below it. Under `dot`, where no
nearest cluster is scanned whole, a search that has unscanned cells runs at least one round with a k-th key. Without a filter, in a cluster's further segments one cell stands for adjacent cells with the same score, so copies stay cheap.
No format or message changed.

**Measured** on the index alone at an effort of 1, with 100 groups and 100 queries of each kind. Any row of a right group counts. Rows are those of `generate_grouped_rows` with other parameters, or of `vlake-workload`.

| Metric | Rows | Offset | Group | Recall of a group's row | Its scanned rows | Scanned rows of other stored rows |
| --- | --- | --- | --- | --- | --- | --- |
| `dot` | 200,000 x 64 | 7 | 60 | 0.58 to 1.00 | 105,239 to 133,155 | 81,107 to 86,447 |
| `dot` | 200,000 x 64 | 7 | 60 copies | 0.55 to 1.00 | 77,813 to 93,970 | 82,661 to 87,461 |
| `dot` | 200,000 x 64 | 7 | 15 | 0.80 to 1.00 | 83,808 to 89,118 | 87,235 to 88,812 |
| `dot` | 200,000 x 64 | 7 | 1,500 | 0.76 to 1.00 | 250,117 to 350,000 | 120,226 to 124,419 |
| `dot` | 200,000 x 24 | 7 | 60 | 0.73 to 1.00 | 104,296 to 123,618 | 53,091 to 59,510 |
| `dot` | 600,000 x 64 | 4 | 60 | 0.84 to 1.00 | 107,939 to 128,507 | 15,971 to 19,070 |
| `dot` | 1,000,000 x 64 | 5 | 20 | 0.71 to 1.00 | 41,791 to 74,758 | 27,863 to 38,352 |
| `dot` | 1,000,000 x 64 | 7 | 3,000 | 0.85 to 1.00 | 890,768 to 1,300,000 | 72,492 to 115,545 |
| `dot` | 200,000 x 64 | 0 | 60 | 1.00 | 27,115 to 27,116 | 17,294 to 17,317 |
| `dot` | 200,000 x 64, not normalized | 7 | 60 | 0.997 | 15,898 to 15,903 | 17,091 to 17,092 |
| `dot` | 200,000 x 768, workload | | 60 | 1.00 | 19,359 to 19,360 | 56,759 to 56,766 |
| `l2` | 200,000 x 64, not normalized | 7 | 60 | 1.00 | 33,758 | 16,749 to 16,753 |
| `cosine` | 200,000 x 64 | 7 | 60 | 1.00 | 29,141 | 13,634 to 13,640 |
| `cosine` | 200,000 x 768, workload | | 60 | 1.00 | 20,607 | 70,457 to 70,458 |

All 37 tables had at least 0.996 for the rows of groups and for queries near them: 15,000 to 1,000,000 rows, 16 to 768 dimensions, offsets up to 20, groups of 10 to 3,000, and up to 4,300 clusters.

The tester's script on a server rose from 0.72 to 1.00, and had 1.00 with two other seeds, for copies and for 400,000 rows.

**Cost.** Without a large offset, or under the other metrics, other stored rows scan under 1% more. Under `dot` with such an offset they scan up to 60% more, and a search at a group up to 2.4 times as much. Under `dot`, a search that
ended after its first round with unscanned cells now has a second one.

**Not changed.** Clusters are ranked with a similar bonus. No table above lost a group to an unopened cluster, also where groups had clusters of their own.

**Tests.** `dot_search_finds_near_duplicates_among_rows_with_a_large_offset` and `dot_search_finds_copies_among_rows_with_a_large_offset` in `vlake-index`.
