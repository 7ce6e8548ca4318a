# Under dot, one row with a norm of 1e13 made searches take seconds

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** One such row was appended to 400,000 unit rows of 256 dimensions, on a store with S3's latency. The searches of eight clients then took a median of 6 s, where 081f52b took 17 ms. None failed, and recall held.

**Cause.** It was the cost of [the fix for clamped coordinates](../recall/clamped-coordinates-lose-recall.md). Clamping each coordinate turned a row into its sign vector, whose score says little about the true one. So a search with such a
result scanned all data files, and under `dot` that row is a result of about half of all queries.

**Fix.** A long point is scaled to the norm of 1e12, and keeps its direction. Under `dot` its score then has the right sign, and exceeds those of the usual rows whenever the true one does. A search rescores only such results from the
data files. It scans exactly only if its tenth result is that large too, or if an earlier release has trained the model, which is [rebuilt](../upgrade/upgraded-dot-index-misses-longer-rows.md).
That also finds a clamped row whose sign vector scored low and whose true score was high.

**Cost.** One store read for each such row, until its vector leaves the cache. The limit for the exact scan under `dot` fell from a score of 1e11 to one of 1e9, now of the tenth result.

**Tests.** In `vlake-node`, 49% of the searches of `one_row_beyond_the_range_of_the_coordinates_causes_no_exact_scan` read the store, and now 2% do.
`few_rows_beyond_the_range_of_the_coordinates_are_ordered_by_their_true_scores` has six such rows, and a `k` of 1, 3 and 10.
