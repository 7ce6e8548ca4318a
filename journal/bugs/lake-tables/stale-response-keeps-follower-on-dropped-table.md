# One stale response of a catalog kept a follower on a dropped table

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** After [a stale response had undone a swap](stale-catalog-replica-returns-dropped-table.md), the follower refused every current one.

**Cause.** The dropped table had the later commit, so its successor passed for an earlier table of that name.

**Failed attempt.** Applying every response once a table had come back [also applied stale ones](stale-response-after-swap-back-returns-dropped-table.md).

**Fix.** The stale response is refused, because the dropped table's last commit precedes the sync that replaced it.

**Cost.** That of [the rule for replaced tables](stale-catalog-replica-returns-dropped-table.md).

**Test.** `test_stale_response_after_a_swap_does_not_block_the_current_one` in `python/tests/test_sync_iceberg.py`.
