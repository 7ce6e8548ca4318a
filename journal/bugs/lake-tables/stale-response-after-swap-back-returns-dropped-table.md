# A stale response brought a dropped Iceberg table back after a swap back

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A catalog's name moves from table A to B and back to A, whose later commits are all synced. One stale response names B. The sync succeeds, and
searches return the rows of B.

**Regression** of [the fix for stuck followers](stale-response-keeps-follower-on-dropped-table.md). 081f52b has the bug too.

**Cause.** Once a table had returned to a name, the flag `has_returned` turned the check off for both tables, and was never cleared.

**Fix.** The flag is gone. B is [a replaced table](stale-catalog-replica-returns-dropped-table.md) like any other.

**Cost.** None.

**Test.** `test_stale_response_after_a_swap_back_returns_no_dropped_table` in `python/tests/test_sync_iceberg.py`.
