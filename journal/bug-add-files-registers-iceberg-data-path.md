# `add-files` registered the old files of an Iceberg table that keeps them outside its directory (partly open)

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table had a `write.data.path` outside its own directory, or a root that the node could not list. `add-files` and `ingest` accepted its
files, and searches returned deleted and replaced rows.

**Cause.** A lake table was recognized only by the metadata in a directory above its files.

**Fix.** A file is also refused if all its columns have field ids and its name begins as those of Iceberg's libraries or of Trino. Field ids alone
would refuse the files of other writers. The footer's `iceberg.schema` would miss those of PyIceberg, and leave no way to load a copy.

**Cost.** A copy of such a file needs another name, also one that holds only current rows.

**Still open, and no fix is possible.** A file outside a table's directory is accepted if the table has imported it, or if its writer chooses other names.
Inside the directory, every file is refused. Take a node with `--source /exports`, and two histories:

1. A job writes `/exports/a.parquet`.
2. The same, and then a table in `/warehouse` imports that file and deletes one of its rows.

The import and the delete write only to `/warehouse` and to the catalog, and the node knows neither. All that it may read is equal in both, and so is the request.
`add-files` must accept the first, so it accepts the second. A file of another writer is likewise equal, byte for byte, to an export of that writer.

Two partial checks were considered and not built. Reading the manifests of all tables in all sources lists whole buckets for each call, and misses the history
above and every later import. Refusing all files with field ids refuses plain exports.

**Tests.** `test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory` and `test_iceberg_data_file_is_recognized_by_its_name_and_field_ids`
in `python/tests/test_sync_iceberg.py`. The second one builds the names of Spark and Trino, which were not run.
`test_add_files_refuses_a_file_that_a_table_has_imported_from_elsewhere` is an expected failure.
