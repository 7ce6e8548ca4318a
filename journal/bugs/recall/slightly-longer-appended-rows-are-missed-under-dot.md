# Under dot, rows that were 4% longer were missed beside a large offset

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** 600,000 unit rows had a mean cosine similarity of about 0.92. After an append of 30 rows with a norm of 1.04, ordinary queries had a recall of 0.90 to 0.93. Norms of 1.03 and 1.06 had 0.98 or more.

**Cause.** A cluster was [listed as outlying](deleted-outliers-hide-appended-rows-under-dot.md) if a row's gain in norm exceeded a quarter of the typical radius. But rows of norm `n` at a distance `d`
differ in score by `d * d / (2 * n)`. The larger the offset, the smaller the gain with which a distant row wins, and the threshold did not follow that.

**Fix.** Beyond a norm of two typical radii, the threshold falls in inverse proportion to the norm. Seven combinations of offset, dimension and gain (0.7% to 8%) have 0.987 or more, in a delta and after a fold.
Four tables of equal norms still list no cluster.

**Cost.** With a large offset, a smaller spread of the norms now fills the list, and every search then opens all clusters. Existing indexes get the longer list with their next rebuild.

**Test.** `dot_search_finds_barely_longer_rows_among_rows_with_a_very_large_offset` in `vlake-index` has 0.922 without the fix, and 0.989 with it.
