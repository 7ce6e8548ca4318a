# An update or a delete by filter waits for a rebuild (open)

**Found by** an independent tester (a model) for deferred replacements. The [fix for deferred appends](delete-by-filter-misses-deferred-rows.md) extended it to those.

**Symptom.** A row change that selects a row which a deferred write adds or replaces returns only when that write is visible. A delete by `ids` does not wait.

**Cause.** A row change deletes by position in visible files, and its `row_count` is that of a snapshot. The rows of a deferred write are in no snapshot until the next generation.

**Not tried.** A delete by filter could delete by position in the pending files. Its `row_count` would then have to include rows that `filter_snapshot` does not show.

**Test.** `delete_by_filter_of_a_deferred_row_does_not_wait_for_the_rebuild` is an expected failure.
