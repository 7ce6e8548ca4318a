# A filled null vector returns an id that was deleted before the upgrade

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** 081f52b deletes the id of a skipped row, and folds the delete. After the upgrade, a replacement fills in the vector, and the id is back.

**No regression.** 081f52b has it too, and [the fix for filled null vectors](../replacing-files/filled-null-vector-returns-deleted-id.md) left it open.

**Cause.** Earlier releases did not record up to which file tombstones had retired.

**Fix.** `retired_file_id_end`, which every release has kept, counts too, and the log has the ids. The call gets 400. See
[the rule for skipped rows](../replacing-files/filled-null-vector-returns-deleted-id.md).

**Test.** `test_filled_null_vector_returns_no_id_that_an_earlier_release_deleted` in `python/tests/test_row_matching.py`.
