# `add-files` registered the old files of an Iceberg table that keeps them outside its directory

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table had a `write.data.path` outside its own directory, or a root that the node could not list. `add-files` and `ingest` accepted its
files, and searches returned deleted and replaced rows.

**Cause.** A lake table was recognized only by the metadata in a directory above its files.

**First fix.** A file was also refused if all its columns have field ids and its name begins as those of Iceberg's libraries or of Trino. Field ids alone
would refuse the files of other writers. The footer's `iceberg.schema` would miss those of PyIceberg, and leave no way to load a copy.

**Second fix.** That missed the writers that choose other names. [Field ids alone now decide](../../file-identity.md), and `--allow-field-ids` loads a file that has them.

A file that a table has imported from elsewhere [is still accepted](add-files-registers-imported-file.md).

**Tests.** `test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory` and `test_file_whose_columns_all_have_field_ids_needs_a_flag` in `python/tests/test_sync_iceberg.py`.
