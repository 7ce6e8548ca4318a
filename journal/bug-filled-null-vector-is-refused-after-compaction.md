# A filled null vector of a compacted file is refused after an earlier delete (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A file with skipped rows is compacted. A replacement that fills them in gets 400, although the only delete was folded before the file was added.

**Regression** of [the fix for filled null vectors](bug-filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** `has_retired_deletes` uses the file id 0 for a copy, so every retired tombstone counts.

**No fix was tried.** Add the filled rows in a request of their own.

**Test.** `test_compacted_null_vector_can_be_filled_after_an_earlier_delete` in `python/tests/test_row_matching.py` is an expected failure.
