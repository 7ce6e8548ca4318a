# A late attempt of a sync undid a later sync

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A client synced one Iceberg metadata file and then a newer one, and both calls returned. The first had also been sent to a second node, after a
timeout. That attempt committed last, so deleted rows were back. A delayed `vlake sync --delta OLD` undid `vlake sync --delta NEW` in the same way.

**Cause.** A sync planned again after any other sync had committed. Only a file from a catalog was checked against `seen_snapshot`.

**Fix.** If another sync has committed after `seen_snapshot`, an attempt commits nothing and answers `is_superseded`. The commit conflicts with every write
after that check. A client that still waits repeats the call with the new snapshot, and nobody repeats an abandoned attempt. A request without `seen_snapshot` or `handles_superseded`
uses the snapshot in which the node began to run it, and gets 503, because its client may not know `is_superseded`.

A sync of the Delta directory that the table follows plans again as before, because it applies that directory's newest version whenever it runs.
An idempotency key would not have sufficed: a repeat that finds nothing to change commits no key.

**Cost.** A sync that loses against a concurrent one needs another request, and the clients fail after 20.

**Limit.** A call that has not returned may [apply its source again](repeated-sync-applies-source-twice.md), if its first response is lost and another client syncs meanwhile.

**Tests.** `python/tests/test_superseded_syncs.py`. `running_sync_does_not_undo_the_sync_of_another_source` in `vlake-sync`.
