# `add-files` registered the old files of an Iceberg table that keeps them outside its directory (partly open)

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table had a `write.data.path` outside its own directory, or a root that the node could not list. `add-files` and `ingest` accepted its
files, and searches returned deleted and replaced rows.

**Cause.** A lake table was recognized only by the metadata in a directory above its files.

**Fix.** A file is also refused if all its columns have field ids and its name begins as those of Iceberg's libraries or of Trino. Field ids alone
would refuse the files of other writers. The footer's `iceberg.schema` would miss those of PyIceberg, and leave no way to load a copy.

**Cost.** A copy of such a file needs another name, also one that holds only current rows.

**Still open.** A table can import any file in place, which changes nothing in it or beside it. Only the table points to that file, and its metadata
may be unreadable for the node, so no check can tell it from an export. The same holds for the files of a writer that chooses other names.

**Tests.** `test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory` and `test_iceberg_data_file_is_recognized_by_its_name_and_field_ids`
in `python/tests/test_sync_iceberg.py`. The second one builds the names of Spark and Trino, which were not run.
`test_add_files_refuses_a_file_that_a_table_has_imported_from_elsewhere` is an expected failure.
