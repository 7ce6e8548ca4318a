# A staged Iceberg table is refused after another swap

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** B and C are staged, and a later commit of source A is synced. B gets the name and is followed. C then gets it, and fails with `StaleMetadataError`.
f488cb4 does the same, and 081f52b follows it.

**Cause.** C has no commit after B's first sync. If C had the name before B, a stale replica gives the same response, and the files are equal. This is a variant of the
[refused staged table](staged-iceberg-table-is-refused.md).

**Remedy.** Commit to C, or sync its metadata file by name.

**Test.** `test_second_staged_table_is_followed_after_a_swap` in `python/tests/test_sync_iceberg.py` is an expected failure.
