# A stale replica of an Iceberg catalog brought a dropped table back (partly open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The source was dropped, created again and synced. A stale replica then named the old table's metadata file, and the sync applied it.

**Cause.** The [check for older files](bug-stale-catalog-replica-returns-deleted-row.md) applied only to equal table UUIDs.

**Fix.** It also applies to equal locations, and to equal names in the catalog, which both clients send as `catalog_identifier`. Such a table is stale
unless it has a commit after the first synced version of its successor, and after every version synced before that. So a staged table that is renamed to the
source's name is followed, even if the source had the later commit.

**Cost.** One field in the API. If the new table's writer has a clock that is behind that time, the sync needs a later commit, or the metadata file by name.
So does [an older table that is renamed to the source's name](bug-iceberg-table-renamed-back-is-refused.md), or that has its name in another catalog.

**Still open.** The old table gets a commit that no sync sees, after the last commit of the staged table that replaces it. A replica that then names the old
table is followed. A rename back with a commit gives the same answer and the same files, and must be followed. A catalog states no time of a rename.
A stale response is also followed [after a swap back](bug-stale-response-after-swap-back-returns-dropped-table.md).

**Tests.** `test_stale_replica_of_a_catalog_brings_no_dropped_table_back`, `test_stale_replica_brings_no_dropped_table_of_another_location_back` and
`test_stale_replica_does_not_undo_the_rename_of_a_staged_table` in `python/tests/test_sync_iceberg.py`. One case of the last is an expected failure.
