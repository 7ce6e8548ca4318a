# Deleted rows returned when a rebuild was published

- **Found by** an independent tester of the indexer's fixes (a model). The fix for [upserts during a rebuild](upserts-refused-during-long-rebuild.md) had caused it, and no release has it.
- **Symptom.** Rows were deleted late in a rebuild, and a fold of the old generation applied those deletes. After `ResolveTombstones`, the new generation returned them.
- **Cause.** To keep the operation small, it left out the rows that a deletion vector already had. But a search of the index applies no deletion vector, and the build's runs still held those rows.
- **Fix.** The operation lists every row that a tombstone hides.
- **Cost.** It also lists the earlier versions of a row that is upserted again and again.
- **Test.** `long_rebuild_refuses_no_delete_and_publishes_no_deleted_row`, which now has such a fold.
