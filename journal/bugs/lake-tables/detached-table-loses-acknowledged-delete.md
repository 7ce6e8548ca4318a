# A running sync attached a detached table again

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The operator stopped a follower, detached the table and deleted a row. Seconds later the table followed its source again, and the row was
back.

**Cause.** A sync goes on without its client. The detachment made its commit conflict, and it planned again as a first sync.

**Fix.** The state records the snapshot of the last detachment, and a sync that began before it fails. A detachment commits even without a source,
which ends a first sync. Followers send `seen_snapshot`, so one that is still running exits too. Waiting for the turn of the node would have missed
syncs on other nodes.

**Cost.** A follower no longer attaches a detached table by itself. The state has a new field in format version 3.

**Tests.** `detachment_ends_a_running_sync` in `vlake-sync`. `test_followers_end_when_the_table_is_detached` in `python/tests/test_sync_delta.py`.
