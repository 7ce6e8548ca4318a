# After a sync by metadata file, one stale response brought the dropped source back

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** Staged table B replaced A and was synced by its file. A stale response for A was applied, and each current response for B was then refused.

**Regression** of remembering replaced tables. f488cb4 and 081f52b recover with the next current response.

**Cause.** A sync by file records no name. The response for A counted as the operator's choice of another source.

**Failed attempt.** Letting the next current response undo the stale one returned A's rows meanwhile.

**Fix.** A source without a recorded name may have that of the response, so [the rule for other tables](stale-catalog-replica-returns-dropped-table.md) refuses A.

**Cost.** An operator who tries B by its file and returns to the catalog's A sends the same requests. That needs a commit to A, or a sync of its file by name.

**Test.** `test_stale_response_does_not_undo_the_swap_of_a_table_staged_before_the_first_sync[file]` in `python/tests/test_sync_iceberg.py`.
