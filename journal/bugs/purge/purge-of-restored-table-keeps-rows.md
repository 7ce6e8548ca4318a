# A finished purge of a restored table left the erased row

**Found by** an independent tester of upgrades, purges and backups (a model).

**Symptom.** A backup was killed, the copy was restored, and a purge reached `done`. A base run of the killed backup still held the row.

**Cause.** That backup had left objects whose names have a snapshot after the copy's head. GC takes those for writes in progress.

**Fix.** A purge deletes them before it commits its request, so the fence passes all that remain. A backup in progress has such objects too.
So the purge first commits an entry that changes nothing, which either follows that backup's entries or makes the backup fail, and deletes only
what names a later snapshot.

**Cost.** A purge lists the index objects and the last data files. Without a purge, such objects stay until the log has passed them.

**Tests.** `purge_of_a_restored_table_erases_the_objects_above_its_head` and `objects_of_a_copy_in_progress_are_not_deleted_as_orphans` in `vlake-node`.
