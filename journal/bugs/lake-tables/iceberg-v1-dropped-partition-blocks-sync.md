# An Iceberg table of format version 1 could not be synced after a partition field was removed

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The sync failed with "Cannot create partition with name".

**Cause.** The `iceberg` crate validates the partition spec in the header of a manifest, and rejects the `void` field that the removal leaves.

**Fix.** The sync [reads manifests itself](wide-iceberg-table-gets-413.md), with the spec of the table's metadata.

**Cost.** None.

**Tests.** `test_partition_field_may_have_any_name_and_may_be_removed` in `python/tests/test_sync_iceberg.py`.
