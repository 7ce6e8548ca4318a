# Under dot, long rows beyond the list of outlying clusters were missed

**Found by** an independent tester of searches (a model).

**Symptom.** 40 very long rows were appended and deleted, and then 12 rows with five times the usual norm were appended. Ordinary queries had a recall of 0.58 to 0.77. Without any delete, 60 rows with
twice the norm gave 0.90.

**Cause.** A generation lists the 16 clusters whose rows lie farthest beyond their radius, and never drops one. A search took a full list for a complete one.

**Fix.** A full list means that any cluster may hold such a row, so a search then opens all clusters, up to 65,536. It scans their overlays, and scores the
[extreme rows](rare-dimension-queries-lose-recall.md) of their segments. A longer list was not built: it would change the catalog's format, leave existing generations wrong, and only move the limit.

**A second cause.** Other tables showed that the list also lacked rows which are only slightly longer. If all rows share a large offset, 30 appended rows with 1.3 times the norm lie close to their centroids, yet
beat the results of distant clusters: a million rows had 0.80. A row now qualifies by its norm too, and a list that is full of such rows opens up to 4,096 clusters. After a fold, 12 such rows still gave 0.46, because they were
not extreme by their distance. So half of the extreme rows are those that score highest along the table's center.
At 512 dimensions they gave 0.69, because the offset lay outside the scan space. A row's bound now includes its gain there along its cluster's centroid, as it did under the other metrics.
Runs that an earlier version has written keep their shorter list and their bounds until the next rebuild.

**Cost.** The list now has 256 clusters, for the [calibrated path](../../search-paths.md). A table whose norms vary by more than about a tenth has 16 or more. Every conservative search of such a table opens all clusters, about 1 µs each at 64 dimensions, and calls every owner. If the long rows were deleted, a rebuild ends that.

**Tests.** `dot_search_finds_long_rows_in_more_clusters_than_the_generation_lists` and `dot_search_finds_slightly_longer_rows_among_rows_with_a_large_offset` in `vlake-index`.
