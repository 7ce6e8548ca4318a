# A stale response keeps a table on the dropped source if the client's clock is behind

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the second fixes of sync (a model).

**Symptom.** The client's clock is 60 s behind. B is staged, A gets one more commit, and B gets A's name and is synced within that time. One stale response
for A is applied, and B is then refused. 081f52b recovers with the next response.

**Regression** of [recording the time of the catalog's response](recreated-source-is-refused-after-node-restart.md).

**Cause.** The earlier of the client's and the node's time is recorded as that of B's first sync, and it precedes A's last commit.

**Why it is open.** A node cannot tell a clock that is behind from a delayed request. Both clients would have to derive the time from a node's clock and their
monotonic clock, which changes the protocol. No fix was implemented. The earlier bug is worse, so its fix stays: it also kept a table on a dropped source,
and needed neither a wrong clock nor a stale replica.

**Remedy.** Correct the clock. Commit to B, or sync its metadata file by name.

**Test.** `test_stale_response_does_not_undo_a_swap_if_the_client_clock_is_behind` in `python/tests/test_sync_iceberg.py` is an expected failure.
