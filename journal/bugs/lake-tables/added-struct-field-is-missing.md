# A field that was added to a struct was missing in older rows

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After Iceberg adds a field to a struct, old rows lack it where the format's reader gives null. The files then disagree on the column's type, so Python
gets it as JSON text.

**Cause.** A struct was read with the fields of its file. The table recorded no nested schema of its source. Delta had the bug too.

**Fix.** A sync adds the type of each column that contains a struct to the version's fingerprint. A read projects each file's structs onto that type, also in
lists and maps, and `column_types` describes it. No file is registered again, and the catalog's format is unchanged.

**Cost.** Each sync's log entry has those types twice, and a read of `columns` parses them. A dropped field is no longer returned.

**Limits.** A Delta table that an earlier release has synced gets the types with its source's next commit. A detached table has no source's schema, and
returns each file's own fields, as after `add-files`.

**Tests.** `python/tests/test_sync_structs.py`, and `test_field_that_was_added_to_a_struct_is_null_in_older_files` in `python/tests/test_sync_iceberg.py`.
