# A new Iceberg column returned the values of a dropped one

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** After the expiry of old schemas, a new column with the name of a dropped one had its values.

**Cause.** The check of the files of the table was skipped if no schema in the metadata had that name.

**Fix.** Every change of the schema or of the name mapping checks all files, and the reused name is refused as documented.

**Cost.** Adding a column now takes a full listing and one read of each footer.

**Tests.** `test_reused_name_is_refused_after_the_schema_with_the_dropped_column_is_gone` in `python/tests/test_sync_iceberg.py`.
