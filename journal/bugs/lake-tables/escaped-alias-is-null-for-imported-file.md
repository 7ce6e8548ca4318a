# The escaped name of an Iceberg column was null for imported files

**Found by** an independent tester of the clients and connectors (a model), as a lead.

**Symptom.** `a_x2Db` was null for a file that stores `a-b`, so a filter on it missed that file's rows.

**Cause.** Only a file that stores the escaped name had both names.

**Fix.** A sync gives each unescaped top-level column its escaped name too, unless the file or the schema has a column of that name.

**Cost.** The table's set of columns has both names even if no file stores the escaped one.

**Tests.** `test_imported_file_has_the_escaped_names_of_its_columns` in `python/tests/test_sync_iceberg.py`.
