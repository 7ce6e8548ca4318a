# A stale replica of an Iceberg catalog brought deleted rows back

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** If a catalog answered a new request with a metadata file from before the synced one, the table went back to that version until the catalog
caught up. 081f52b ignored such an answer if its sequence number was lower.

**Cause.** The first fix for [a restored table](../backup/restored-iceberg-table-is-ignored.md) applied every answer that a client had fetched after the last sync.
The first sync after an upgrade from 081f52b compared nothing, even without `seen_snapshot`.

**Fix.** After `register_table` with an earlier file, the catalog gives the same answer as a stale replica, and the store has the same files. Applying the
answer is a guess, and so is ignoring it silently. With `ignore_older`, an older file of the same table now changes nothing, and the response has
`stale_metadata_message`, which names both causes and the remedy. A single sync fails with that message. A follower warns and continues.

**Cost.** A restore without a later commit needs a sync of its metadata file by name. 081f52b recorded only the sequence number, so until the first sync after
an upgrade, a restore with later commits needs that too while its sequence number is lower.

**Limits.** The order of two files relies on the writers' clocks where neither log has the other file. If a replica names a file that has been deleted,
the sync fails as for any missing file, and a follower exits.

**Tests.** `test_stale_replica_of_a_catalog_brings_no_deleted_row_back`, `test_command_follower_waits_for_a_stale_replica`,
`test_python_follower_waits_for_a_stale_replica` and `test_table_that_is_registered_again_from_an_earlier_file_is_followed` in
`python/tests/test_sync_iceberg.py`. The upgrade has no test in the suite, which has no Iceberg fixture of 081f52b.
