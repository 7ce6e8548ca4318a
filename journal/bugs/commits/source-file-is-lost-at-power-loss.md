# A file that was registered from a source directory was not synced

**Found by** an independent tester of durability (a model).

**Symptom.** After an acknowledged `add-files` and a power loss, the file had 0 of its 4,915 bytes, and reads gave `data_loss`.

**Cause.** `SourcedStore::sync` did nothing for a path in a source, because sources are read-only.

**Fix.** It syncs the file and its directories, which needs no write access. A source on a file system that has no `fsync`, or below a directory that the node cannot open, is accepted as before.

**Cost.** One `fsync` of the file and one of its directory, as for a file in the store.

**Test.** `failed_sync_of_a_file_is_told_from_a_source_that_has_no_sync`, and `file_in_a_source_directory_is_synced`.
