# A compaction is refused if two updated rows share an id (open)

**Found by** an independent tester (a model), in the final check. It came with the [check of updated rows](updated-row-outlives-its-file.md).

**Symptom.** Two rows of a file share an id. One is updated, and a compaction leaves it out. The other is updated before the compaction is registered, which then gets 400 for a "new vector". Nothing changes.

**Cause, from reading.** The first row's copy is compared with the only new row of its id, which is the other row.

**Why the check stays.** Without it, a replacement with other vectors silently keeps the old ones. No fix was tried.

**Test.** `test_compaction_may_omit_an_updated_row_whose_id_another_updated_row_has` is an expected failure.
