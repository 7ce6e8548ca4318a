# Open: after an upgrade from format version 2, a stale catalog replica undoes a rollback of an Iceberg table of format version 1

**Found by** an independent tester (a model).

**Symptom.** 081f52b has synced a rollback as its last version. The first answer of the catalog after the upgrade is stale, and names the file before the rollback. The table has
that file's rows until the next current answer, which descends from it.

**Cause.** 081f52b recorded the snapshot and the sequence number, which is always 0 in such a table. The stale file has the synced snapshot and a later one, as the
file of a new append does.

**Options.** Refusing every other snapshot would stop the follower of each such table that has had a commit during the upgrade. Iceberg's format version 2 and the
tables that c75ed3f has synced are not affected.

**Test.** `test_stale_file_does_not_undo_a_rollback_without_sequence_numbers[2]` in `python/tests/test_history_upgrade.py` is an expected failure.
