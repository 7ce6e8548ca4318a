# After an Iceberg table had moved, deleted rows stayed and others appeared twice

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A source was copied with rewritten paths, or a backup of the store was restored elsewhere. The next delete gave the ids `[0, 0, 1, 2, 2]`
in place of `[0, 2]`.

**Cause.** An equal table id allowed the incremental listing. Its removed paths were no longer those of the table, and were dropped silently.

**Fix.** The recorded version has a hash of the store, the location of the table and the manifest list. If it differs, all files are listed. An
incremental change must also leave as many files as the manifest list counts.

**Cost.** One full listing after a move.

**Tests.** `test_moved_table_replaces_the_files_of_its_old_location` and `test_restored_backup_follows_a_source_in_the_old_store` in
`python/tests/test_sync_iceberg.py`.
