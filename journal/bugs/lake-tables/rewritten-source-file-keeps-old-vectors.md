# A file that was written again with the same size kept its old vectors

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** After a file was removed, rewritten and imported again between two syncs, searches used the old vectors.

**Cause.** A path and a size identified a file.

**Fix.** The layout of a file records a hash of the id of the source, the snapshot that added the file (Iceberg) or its `modificationTime` (Delta),
its size and its partition values. A file stays only while that is equal.

**Cost.** Files that an earlier release has synced have no such hash, so the first sync after the upgrade registers them all again, in one commit.
That also repairs the names and duplicates that the other bugs of the sync have left, and
[the types of partition columns, but not those of attributes](../upgrade/upgraded-partition-columns-keep-wrong-types.md).

The first version of the fix always did so. But a table can grow by incremental syncs far beyond what a full listing fits in memory, and would have got 413
after the upgrade. Such a table now keeps its files, and `files_of_format_version_2_are_registered_again_unless_that_needs_too_much_memory` in `vlake-sync`
shows both cases.

**Tests.** `test_file_that_is_written_again_with_the_same_size_is_registered_again` in `python/tests/test_sync_delta.py`.
`test_file_that_is_imported_again_with_the_same_size_is_registered_again` in `python/tests/test_sync_iceberg.py`.
