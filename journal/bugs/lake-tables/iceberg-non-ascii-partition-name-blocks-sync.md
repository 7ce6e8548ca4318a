# An Iceberg table with the partition column `größe` could not be synced

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The sync failed with "Invalid field name".

**Cause.** Writers keep such letters in the Avro schema of a manifest, and the Avro library checks names.

**Fix.** The sync turns that check off. It takes partition values by position.

**Cost.** None.

**Tests.** `test_partition_field_may_have_any_name_and_may_be_removed` in `python/tests/test_sync_iceberg.py`.
