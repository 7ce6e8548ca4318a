# After a sync by metadata file, one stale response kept a table on the dropped source (partly open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** Staged table B replaced A and was synced by its file. A stale response for A was applied, and each current response for B was then refused.

**Regression** of remembering replaced tables. f488cb4 and 081f52b recover with the next current response.

**Cause.** A sync by file records no name. The response for A counted as the operator's choice of another source, so B was not restorable.

**Fix.** A source without a recorded name may have that of the response, so it stays restorable.

**Cost.** Until the synced table has a commit, a stale response for either table is applied, and the next current one undoes it.

**Still open.** The stale response returns A's rows meanwhile. Its requests and files equal those of an operator who tries B by its file and returns to the
catalog's A, which a refusal would break. A current response before the stale one prevents it.

**Tests.** `test_stale_response_after_a_sync_by_file_does_not_block_the_current_one` in `python/tests/test_sync_iceberg.py`.
`test_stale_response_does_not_undo_the_swap_of_a_table_staged_before_the_first_sync[True]` is an expected failure.
