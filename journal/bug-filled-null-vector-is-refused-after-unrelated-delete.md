# A filled null vector is refused after a folded delete of other ids (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A replacement that fills in a skipped row gets 400 once any later delete or upsert is folded, although none concerned that id.

**Regression** of [the fix for filled null vectors](bug-filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** The state records up to which file tombstones have retired, but not their ids.

**No fix was tried.** Add the filled rows in a request of their own.

**Test.** `test_null_vector_can_be_filled_after_a_folded_delete_of_another_id` in `python/tests/test_row_matching.py` is an expected failure.
