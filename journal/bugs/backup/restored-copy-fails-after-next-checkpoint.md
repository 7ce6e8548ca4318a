# A table that had lost a tombstone chunk became unreadable at its next checkpoint

**Found by** an independent tester of backups (a model).

**Symptom.** A table lost the tombstone chunk of its newest checkpoint, after earlier side objects had expired. A backup succeeded, because the copy could replay that checkpoint.
The restored table answered `data_loss` after one more checkpoint and a restart. So did the table itself.

**Cause.** A checkpoint reused its parent's chunks without a check. Then both checkpoints needed the lost chunk, and the replay from the parent no longer replaced it.

**Fix.** A checkpoint reuses a chunk only if the store confirms that it exists. It writes the tombstones from the first other chunk on again, from memory. The format is unchanged.

**Cost.** One HEAD request per chunk and checkpoint; a chunk has at least 262,144 ids. A request that fails causes a rewrite too.

**Limits.** The check does not read the chunk, so one that exists with damaged content is [still reused](../maintenance/damaged-tombstone-chunk-is-reused.md). `verify` names it, and the repair is to restore it from a backup.

**Test.** `next_checkpoint_replaces_a_lost_tombstone_chunk` in `vlake-node`, for the restored table and for the original.
