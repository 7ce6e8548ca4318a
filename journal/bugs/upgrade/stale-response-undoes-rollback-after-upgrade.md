# After an upgrade from format version 2, a stale catalog replica undid a rollback of an Iceberg table of format version 1

**Found by** an independent tester (a model).

**Symptom.** 081f52b has synced a rollback as its last version. The first answer of the catalog after the upgrade is stale, and names the file before the rollback. The table has
that file's rows until the next current answer, which descends from it.

**Cause.** 081f52b recorded the snapshot and the sequence number, which is always 0 in such a table. The stale file has the synced snapshot and a later one, as the
file of a new append does.

**Rejected.** Refusing every other snapshot would stop the follower of each such table that has had a commit during the upgrade.

**Fix.** The rollback has left a file. The first sync searches the metadata directory for a descendant of the named file whose current snapshot is the synced one, and refuses the named file if there is one.
If the source has deleted that file, it has deleted the stale one before it. The first attempt took the newest file with that snapshot, and failed on a copied directory, whose modification times have no order.

**A second bug.** In Iceberg's format version 2, a rollback that the source made during the upgrade keeps the sequence number and changes the snapshot, so it was refused.
It descends from a file with the synced snapshot, and is accepted now.

**Tests.** `test_stale_file_does_not_undo_a_rollback_without_sequence_numbers` and `test_first_sync_follows_a_rollback` in `python/tests/test_history_upgrade.py`.
