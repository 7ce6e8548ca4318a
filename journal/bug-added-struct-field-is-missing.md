# A field that was added to a struct is missing in older rows (open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After Iceberg adds a field to a struct, old rows lack it where the format's reader gives null. The files then disagree on the column's type, so Python
gets it as JSON text.

**Cause.** A struct is read with the fields of its file. The table records no nested schema of its source.

**Not fixed**, and no fix was tried.

**Test.** `test_field_that_was_added_to_a_struct_is_null_in_older_files` in `python/tests/test_sync_iceberg.py` is an expected failure.
