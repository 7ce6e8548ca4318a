# After a restore, backups to the same location kept purged rows

**Found by** an independent tester (a model).

**Symptom.** A table was lost during a backup, and restored from that location. Its missing rows were sent again, and one was purged. Later backups left a data file with that row in the location.

**Cause.** The interrupted backup had copied files whose names have snapshots above the restored head. The sweep takes every object above the fence for an upload in progress.

**Fix.** A backup copies only committed objects. So it lists the destination's objects above the fence before it reads the table's head, and after its commit deletes those that no retained snapshot references.
Deleting only those above the head, as first proposed, would miss the ones between the fence and the head, which an idle table never passes.

A concurrent backup could need such an object if it has a later head or another history. So this is skipped if the source is itself a backup, or if no entry was added. A purge always adds some.

**Cost.** One more listing of the destination's index objects and newest data files.

**Test.** `backup_of_a_restored_table_deletes_the_objects_of_the_lost_history`.
