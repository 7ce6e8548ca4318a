# Under dot, long rows beyond the list of outlying clusters were missed

**Found by** an independent tester of searches (a model).

**Symptom.** 40 very long rows were appended and deleted, and then 12 rows with five times the usual norm were appended. Ordinary queries had a recall of 0.58 to 0.77. Without any delete, 60 rows with
twice the norm gave 0.90.

**Cause.** A generation lists the 16 clusters whose rows lie farthest beyond their radius, and never drops one. A search took a full list for a complete one.

**Fix.** A full list means that any cluster may hold such a row, so a search then opens all clusters, up to 65,536. It scans their overlays, and scores the
[extreme rows](bug-rare-dimension-queries-lose-recall.md) of their segments. A longer list was not built: it would change the catalog's format, leave existing generations wrong, and only move the limit.

**Cost.** Every search of such a table opens all clusters, about 1 µs each at 64 dimensions, and calls every owner. If the long rows were deleted, a rebuild ends that.

**Test.** `dot_search_finds_long_rows_in_more_clusters_than_the_generation_lists` in `vlake-index`.
