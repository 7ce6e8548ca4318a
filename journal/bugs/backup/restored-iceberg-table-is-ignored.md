# A restored Iceberg table was ignored

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** After `register_table` with an earlier metadata file, each sync through the catalog reported that nothing had changed.

**Cause.** Every lower sequence number counted as a late answer.

**Fix.** Files are ordered by their log and their time, so a restored table is followed from its next commit. Until then it cannot be told from
[a stale replica](../lake-tables/stale-catalog-replica-returns-deleted-row.md), and the sync reports that with the remedy: a sync of the metadata file by name.

**Cost.** A restore without a later commit needs that manual sync.

**Failed attempt.** The first fix applied every answer that `seen_snapshot` showed to be recent, whatever the file's age. A stale replica then brought
deleted rows back.

**Tests.** `test_table_that_is_registered_again_from_an_earlier_file_is_followed` in `python/tests/test_sync_iceberg.py`.
