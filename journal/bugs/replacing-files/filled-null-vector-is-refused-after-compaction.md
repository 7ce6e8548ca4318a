# A filled null vector of a compacted file is refused after an earlier delete

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A file with skipped rows is compacted. A replacement that fills them in gets 400, although the only delete was folded before the file was added.

**Regression** of [the fix for filled null vectors](filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** `has_retired_deletes` uses the file id 0 for a copy, so every retired tombstone counts.

**Fix.** A copy inherits `start_snapshot`, and no earlier delete counts. See [the rule for skipped rows](filled-null-vector-returns-deleted-id.md).

**Test.** `test_compacted_null_vector_can_be_filled_after_an_earlier_delete` in `python/tests/test_row_matching.py`.
