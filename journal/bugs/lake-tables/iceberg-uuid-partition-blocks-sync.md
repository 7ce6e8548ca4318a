# An identity partition on an Iceberg UUID column could not be synced

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** The sync failed with `cannot read Iceberg manifest ...: Cannot convert i64 to usize: -56`.

**Cause.** `apache_avro` 0.21 decodes a `fixed` of 16 bytes with the logical type `uuid` as if it had a length prefix.

**Fix.** The reader removes that logical type from the schema in the file's header, and converts the bytes itself.

**Cost.** The header of each manifest is parsed twice.

**Tests.** `test_identity_partition_may_be_a_uuid` in `python/tests/test_sync_iceberg.py`.
