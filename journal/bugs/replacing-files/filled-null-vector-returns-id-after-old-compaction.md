# A filled null vector returned a deleted id after a compaction by 081f52b

**Found by** an independent tester of replacements (a model). 081f52b and f488cb4 have it too.

**Symptom.** 081f52b registers a skipped row, deletes or upserts its id, and compacts the file. After the upgrade, a replacement fills in the vector. The id is
back, or there twice.

**Cause.** Only a file with origins counted as a copy, and 081f52b stored none. The check thus ignored the deletes before the compaction.

**Fix.** A file without a record of its skipped ids counts as a possible copy, so every delete and upsert of the table concerns it. The call gets 400.

**Cost.** Unless the file [is provably no copy](../upgrade/upgraded-in-place-rewrite-is-refused.md), the call also gets 400 for a delete that preceded the row, or if the log before the file is incomplete.

**Test.** `test_filled_copy_of_an_earlier_release_returns_no_deleted_id` in `python/tests/test_row_matching.py`.
