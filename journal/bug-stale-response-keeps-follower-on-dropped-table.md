# One stale response of a catalog kept a follower on a dropped table

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** After [a stale response had undone a swap](bug-stale-catalog-replica-returns-dropped-table.md), the follower refused every current one.

**Cause.** The dropped table had the later commit, so its successor passed for an earlier table of that name.

**Fix.** A sync records the previous source. Once a table has come back, the one that it has displaced is not stale by its name alone.

**Cost.** Between two such tables, a follower applies each response, also a stale one, until the next current one.

**Still open.** A staged table whose last commit precedes the first synced version of the table that it replaces is refused as stale, which 081f52b followed. So is
an older table of that name in another catalog. A stale replica gives the same answer. Sync its metadata file by name.

**Open regression.** [That cost persists after later commits](bug-stale-response-after-swap-back-returns-dropped-table.md).

**Tests.** `test_current_response_undoes_a_stale_one_after_a_swap` in `python/tests/test_sync_iceberg.py`.
`test_table_that_was_staged_before_the_first_sync_is_followed` is an expected failure.
