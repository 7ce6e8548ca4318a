# A stale replica of an Iceberg catalog brought a dropped table back

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The source was dropped, created again and synced. A stale replica then named the old table's metadata file, and the sync applied it.

**Cause.** The [check for older files](bug-stale-catalog-replica-returns-deleted-row.md) applied only to equal table UUIDs.

**Fix.** It also applies to equal locations.

**Cost.** If the new table's writer has a clock that is behind the old one's last commit, the sync needs a later commit, or the metadata file by name.
So does [an older table that is renamed to the source's name](bug-iceberg-table-renamed-back-is-refused.md).

**Limit.** If the catalog gives the new table another location, the stale answer looks like a switch to another source, and is applied.

**Tests.** `test_stale_replica_of_a_catalog_brings_no_dropped_table_back` in `python/tests/test_sync_iceberg.py`.
