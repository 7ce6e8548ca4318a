# Partition columns lost their types

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A float became a double that its filter missed, a decimal and a binary value became strings, and an infinity became null.

**Cause.** The stored partition values had no such types, and had their own JSON encoder.

**Fix.** They have the remaining types of both formats, and the encoder of stored columns writes them. As an attribute, a decimal, binary or time
value is still its text.

**Cost.** A table that an earlier release has synced remembers the old type of such a column too, so responses describe no exact type for it.

**Tests.** `test_partition_columns_keep_their_types` in `python/tests/test_sync_delta.py`.
`test_imported_file_gets_the_columns_that_only_its_partition_has` in `python/tests/test_sync_iceberg.py`.
