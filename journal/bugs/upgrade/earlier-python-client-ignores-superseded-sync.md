# An earlier client took a superseded sync for a successful one

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** Beside a follower, `table.sync(iceberg=DIRECTORY)` of f488cb4 or d565877 returned without the commit that preceded the call.

**Regression** of [superseding a late attempt](../lake-tables/late-sync-by-file-returns-deleted-row.md).

**Cause.** The node assumed that a client that sends `seen_snapshot` checks `is_superseded`. Those clients check it only for a catalog.

**Fix.** For other sources, that response needs `handles_superseded` in the request, which both clients send. A request without it is ordered like one
without `seen_snapshot`: it applies its source, and gets 503 if another sync overtakes it.

**Cost.** A request field, which earlier nodes refuse. A delayed request of an earlier client can undo a later sync, as it could before.

**Tests.** `test_client_that_ignores_is_superseded_gets_its_source` in `python/tests/test_superseded_syncs.py`.
`running_sync_does_not_undo_the_sync_of_another_source` in `vlake-sync`.
