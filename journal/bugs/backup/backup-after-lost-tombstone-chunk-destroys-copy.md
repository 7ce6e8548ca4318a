# A backup after the loss of a tombstone chunk made the earlier copy unreadable

**Found by** an independent tester of operations (a model).

**Symptom.** A running node's table lost a tombstone chunk that the last backup lacked. The next backup added its entries to the copy and then failed. The copy answered `data_loss`.

**Cause.** A backup accepted a lost root or tombstone chunk if the *table* could replay that checkpoint. The table's replay also uses side objects from the node's cache,
and expired ones that GC has not deleted yet. The copy gets neither.

**Fix.** Each side object of the replay must also be among the recovery objects of that checkpoint, and not lost. Otherwise the copy starts after the checkpoint or,
if it is the head's, the backup fails before it adds an entry.

**Cost.** A backup also fails if the replay needs an older side object that is still retained. That copy would be readable only until its next GC round.

**Tests.** In `vlake-node`: `lost_tombstone_chunk_whose_side_object_has_expired_keeps_the_earlier_backup`,
`lost_tombstone_chunk_whose_side_object_is_only_cached_keeps_the_earlier_backup` and `backup_succeeds_if_the_copy_can_replay_a_lost_tombstone_chunk`.
