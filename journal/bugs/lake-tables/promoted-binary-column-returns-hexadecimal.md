# A column that changed between string and binary returned other values (open)

**Found by** an independent tester (a model).

**Symptom.** PyIceberg promoted a `binary` column to `string`. The old file's `cafe` was returned as the string `63616665`. After the opposite change, it was returned as the bytes CA FE.

**Cause.** A read wrote each value as JSON by the type in its file, and described the column by the source's type.

**Fix.** If the files disagree on a top-level column that the source declares as a string or as binary, their byte arrays are read with that type. Fields of structs and elements of lists still have the type of their file.

**Cost.** A read of a column whose files disagree parses the source's types once more. Bytes that are not UTF-8 in a column of strings now fail the read.

**Test.** `test_column_that_changes_between_string_and_binary_keeps_its_bytes` in `python/tests/test_sync_iceberg.py`.
`test_field_that_changes_from_binary_to_string_keeps_its_bytes` is an expected failure.
