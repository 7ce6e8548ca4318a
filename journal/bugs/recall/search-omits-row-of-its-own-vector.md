# A search for a row's own vector sometimes omitted the row

**Found by** the project's history check and benchmark, in about 1 of 100,000 to 700,000 such searches. Both were loosened to allow it.

**Cause.** Clusters are ranked by their score plus a bonus on their radius, and a query that is far from all centroids is stretched first. So the cluster with the nearest centroid, which holds the row, could rank behind all
that a search opens.

**Failed attempt.** Scanning the nearest *opened* cluster whole changed nothing: the same row of 300,000 was missed at an effort of 0.45.

**Fix.** Except under `dot`, a search opens the cluster whose centroid is nearest to the unstretched query, and scans all cells of its first segment. On that table, the misses fell from 51 to 2 at an effort of 0.1, and from 1 to 0 at 0.45.

At first those cells counted against the search's target, and one table of the property test fell to 0.93. Cells that are scanned whatever their rank no longer count.

**What remains.** A row is assigned by its quantized point and among six branches, so a few rows are not in the nearest cluster. Those depend on the ranking as before, and the checkers keep their allowance.

**Cost.** At most 2,000 more scanned rows in a cluster of the usual size, most of which a search scanned anyway.

**Test.** `search_for_the_vector_of_a_row_scans_the_cluster_of_that_row` in `vlake-index`.
