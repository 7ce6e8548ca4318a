# A filled null vector is refused after a folded delete of other ids

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A replacement that fills in a skipped row gets 400 once any later delete or upsert is folded, although none concerned that id.

**Regression** of [the fix for filled null vectors](filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** The state records up to which file tombstones have retired, but not their ids.

**Fix.** The writer reads those ids from the log. See [the rule for skipped rows](filled-null-vector-returns-deleted-id.md) for the cost and the limits.

**Test.** `test_null_vector_can_be_filled_after_a_folded_delete_of_another_id` in `python/tests/test_row_matching.py`.
