# `add-files` registers the old files of an Iceberg table that keeps them outside its directory (open)

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table has a `write.data.path` outside its own directory. `add-files` accepts that path, and searches return deleted and replaced rows.

**Cause.** A lake table is recognized by the metadata in a directory above its files. Here only the table points to the files, and nothing points back.

**Options.** The files have field ids, and those of Iceberg's Java writers have `iceberg.schema` in their footer. But so has a copy that was made for an
export, and other writers set field ids too, so a refusal by the footer would block input that works today. A search of the whole store and all sources
for metadata grows with their size, and misses a table whose metadata the node cannot read. Neither was built.

**Test.** `test_add_files_refuses_the_files_that_a_table_keeps_outside_its_directory` in `python/tests/test_sync_iceberg.py` is expected to fail.
