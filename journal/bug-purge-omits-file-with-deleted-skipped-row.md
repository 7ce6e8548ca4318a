# A purge does not list a registered file whose deleted row has a null vector (open)

**Found by** an independent tester of replacements (a model). 081f52b and f488cb4 have it too.

**Symptom.** A replacement copies a deleted row without its vector. `registered_files` lacks the new file, which keeps the row's other columns.

**Cause.** `purge_part` counts the deleted rows by their positions, and a skipped row has none.

**Why it is open.** No fix was tried. `SkippedIds::deleted_hashes` would give wrong counts: it has the ids that may be such copies, overflows, and lacks the
skipped rows that were deleted later. Remove the erased ids from registered files with skipped rows by id.

**Test.** `test_purge_lists_a_file_with_a_skipped_copy_of_a_deleted_row` in `python/tests/test_row_matching.py` is an expected failure.
