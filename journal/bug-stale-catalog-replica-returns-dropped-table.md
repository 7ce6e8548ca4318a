# A stale replica of an Iceberg catalog brought a dropped table back (partly open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The source was dropped, created again and synced. A stale replica then named the old table's metadata file, and the sync applied it.

**Cause.** The [check for older files](bug-stale-catalog-replica-returns-deleted-row.md) applied only to equal table UUIDs.

**Failed attempts.** Three fixes ordered the tables of one name by their commit times. A rename writes no file, so those times say nothing about it. They
[refused staged tables](bug-staged-iceberg-table-is-refused.md), followed an old table whose last commit no sync had seen, and needed
[an exception](bug-stale-response-after-swap-back-returns-dropped-table.md) to recover from that.

**Fix.** The syncs give the order. One that replaces a table records its UUID, its name (`catalog_identifier`) and the node's time. Every file that a replica
can have from before the replacement is older than that time, and is refused. So is an unseen table of that name or directory that is not newer than the
source's first synced file. For other unseen tables, [the current response undoes a stale one](bug-stale-response-of-unseen-table-blocks-follower.md).

**Cost.** A fingerprint lists up to 16 replaced tables. The check compares a node's clock with a writer's. A table that is
[renamed back](bug-iceberg-table-renamed-back-is-refused.md) needs a commit after the sync that replaced it.

**Still open.** The source is renamed away, another table is created and dropped under its name, and the source is renamed back. A stale response for that table
is applied, and the source is refused until its next commit. [No rule can fix that](bug-stale-response-of-unseen-table-blocks-follower.md).

**Tests.** `no_sequence_of_commits_renames_and_syncs_undoes_a_synced_rename` in `vlake-sync` checks every response after every sequence of seven events on three tables.
`python/tests/test_sync_iceberg.py` has `test_stale_replica_of_a_catalog_brings_no_dropped_table_back`, `test_stale_replica_does_not_undo_the_rename_of_a_staged_table`
and `test_stale_replica_brings_no_dropped_table_of_another_location_back`.
