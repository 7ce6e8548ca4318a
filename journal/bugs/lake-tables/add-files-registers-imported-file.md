# `add-files` registers a file that a lake table has imported, with its deleted rows (open)

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** An Iceberg table imports a Parquet file outside its directory, and deletes a row. `add-files` accepts the file, and searches return that row.

**Cause.** The import writes nothing in or beside the file. Inside a lake table's directory, every file is refused.

**Why no fix is possible.** Take a node with `--source /exports`, and two histories:

1. A job writes `/exports/a.parquet`.
2. The same, and then a table in `/warehouse` imports that file and deletes one of its rows.

The import and the delete write only to `/warehouse` and to the catalog, and the node knows neither. All that it may read is equal in both, and so is the request.
`add-files` must accept the first, so it accepts the second.

A partial check was considered and not built. Reading the manifests of all tables in all sources lists whole buckets for each call, and misses the history
above and every later import.

For a while this case was listed as an assumption, and its test asserted the wrong answer. A user cannot always know that a file was imported, so it is a bug.

**Test.** `test_add_files_refuses_a_file_that_a_table_has_imported_from_elsewhere` in `python/tests/test_sync_iceberg.py`, an expected failure.
