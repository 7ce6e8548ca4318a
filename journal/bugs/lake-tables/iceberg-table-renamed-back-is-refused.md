# An Iceberg table that is renamed back is refused as stale

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `t` is renamed away, and another `t` is created, synced and dropped. After the first is renamed back, a sync fails with `StaleMetadataError`, and the
dropped table's rows stay. 081f52b applied it.

**Cause.** The [fix for a stale replica that names a dropped table](stale-catalog-replica-returns-dropped-table.md) refuses a table that a sync has replaced, and an
earlier one of the same name or directory.

**Why it is open.** Such a replica gives the same answer, and the store has the same files, so a sync cannot tell the two apart. Undoing that fix would
silently bring dropped rows back, which is worse than this refusal. The message and the manual now name this cause and its remedy: a sync of the metadata file
by name, or a commit to the source.

**Tests.** `test_table_that_is_renamed_back_is_followed` in `python/tests/test_sync_iceberg.py` is an expected failure.
