# `add-files` registered deleted rows below the root of a Delta table

**Found by** an independent tester of the known limits (a model).

**Symptom.** With one partition as the store or as a source, or behind a symbolic link, old files were accepted.

**Cause.** The node looked for metadata only through the store, which shows nothing above it or above a source.

**Fix.** The node also looks in the directories above the resolved path, and in the prefixes above the store or the source in their bucket. Keys that
may not list there cannot see such a table, and the registration goes on.

**Cost.** On S3, a registration sends three concurrent listings for each level above the prefix.

**Tests.** `test_add_files_refuses_a_table_whose_root_the_node_does_not_read` and
`test_add_files_refuses_a_table_on_minio_whose_root_is_above_the_source` in `python/tests/test_sync_delta.py`.
