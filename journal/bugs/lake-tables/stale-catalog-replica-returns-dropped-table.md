# A stale replica of an Iceberg catalog brought a dropped table back

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The source was dropped, created again and synced. A stale replica then named the old table's metadata file, and the sync applied it.

**Cause.** The [check for older files](stale-catalog-replica-returns-deleted-row.md) applied only to equal table UUIDs.

**Failed attempts.** Three fixes ordered the tables of one name by their commit times. A rename writes no file, so those times say nothing about it. They
[refused staged tables](staged-iceberg-table-is-refused.md), followed an old table whose last commit no sync had seen, and needed
[an exception](stale-response-after-swap-back-returns-dropped-table.md) to recover from that.

**Fix.** The syncs give the order. The first sync of a source records the time of the catalog's response and the source's name (`catalog_identifier`). Another table of that name or
directory is applied only if it has a commit after that time. Its response is then later than the one of that sync, so no synced rename is undone. Two kinds of table are
exempt, because plain use would be refused otherwise:

- One that was synced under another name, such as a staged table that the operator has tried.
- An unseen one in the source's directory, which is what a drop and a new creation leave. It must be newer than the file of that sync, so only writers' clocks count.

**Cost.** A [staged table](staged-iceberg-table-is-refused.md) and one that is [renamed back](iceberg-table-renamed-back-is-refused.md) need a commit after that sync.
So does a successor in another directory whose last commit seems to precede it, because the writer's clock is behind the node's or a stale replica answered that sync.
A source that f488cb4 synced first has no such time, and the time of its file counts. A fingerprint lists up to 16 replaced tables.

**Still open.** The source is renamed away, another table is created and dropped under its name, and the source is renamed back. A stale response for that table
is applied, and the source is refused until its next commit. [No rule can fix that](stale-response-of-unseen-table-blocks-follower.md).

**Tests.** `no_sequence_of_commits_renames_and_syncs_undoes_a_synced_rename` in `vlake-sync` checks every response after every sequence of seven events on three tables.
`python/tests/test_sync_iceberg.py` has `test_stale_replica_of_a_catalog_brings_no_dropped_table_back`, `test_stale_replica_does_not_undo_the_rename_of_a_staged_table`,
`test_table_that_is_created_again_in_its_directory_is_followed_despite_clock_skew` and `test_stale_replica_brings_no_dropped_table_of_another_location_back`.
