# `add-files` registered the old files of an Iceberg table that keeps them outside its directory

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table had a `write.data.path` outside its own directory, or a root that the node could not list. `add-files` and `ingest` accepted its
files, and searches returned deleted and replaced rows.

**Cause.** A lake table was recognized only by the metadata in a directory above its files.

**First fix.** A file was also refused if all its columns have field ids and its name begins as those of Iceberg's libraries or of Trino. Field ids alone
would refuse the files of other writers. The footer's `iceberg.schema` would miss those of PyIceberg, and leave no way to load a copy.

**Second fix.** That missed the writers that choose other names. [Field ids alone now decide](../../file-identity.md), and `--allow-field-ids` loads a file that has them.

**No fix is possible for an imported file**, so that case is an [assumption](../../../docs/guarantees.md#assumptions). A file outside a table's directory is accepted if the table has imported it.
Inside the directory, every file is refused. Take a node with `--source /exports`, and two histories:

1. A job writes `/exports/a.parquet`.
2. The same, and then a table in `/warehouse` imports that file and deletes one of its rows.

The import and the delete write only to `/warehouse` and to the catalog, and the node knows neither. All that it may read is equal in both, and so is the request.
`add-files` must accept the first, so it accepts the second.

A partial check was considered and not built. Reading the manifests of all tables in all sources lists whole buckets for each call, and misses the history
above and every later import.

**Tests.** `test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory`, `test_file_whose_columns_all_have_field_ids_needs_a_flag` and
`test_add_files_registers_all_rows_of_a_file_that_a_table_has_imported` in `python/tests/test_sync_iceberg.py`.
