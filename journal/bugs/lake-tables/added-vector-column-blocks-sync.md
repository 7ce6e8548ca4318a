# A source whose vector column was added later could not be synced

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** `--skip-null-vectors` refused the older files, which lack the column.

**Cause.** Validation required the column in every file with rows.

**Fix.** If the schema of the source has the column, a file without it has null vectors. Otherwise it is still refused, so that a mistyped name does
not give an empty table.

**Cost.** None.

**Tests.** `test_files_from_before_the_vector_column_have_null_vectors` in `python/tests/test_sync_delta.py`.
