# An Iceberg column such as `content-type` was null

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The column was null in results, and a filter on it matched nothing.

**Cause.** Writers store it as `content_x2Dtype`. The sync accepted that name, and every read looked for the plain one.

**Fix.** The sync matches the fields of a file by id at every depth, and the layout of the file records the names that differ. Validation and all
reads apply them.

**Cost.** Layout version 3, for synced files only.

**Tests.** `test_names_that_the_writer_escapes_are_mapped_back` in `python/tests/test_sync_iceberg.py`. The random histories of
`test_sync_histories.py` use such names too.
