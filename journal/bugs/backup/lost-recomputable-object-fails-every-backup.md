# A lost checkpoint root, id run or file index failed every backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** On a table without writes, every backup failed 15 retention periods after the loss.

**Cause.** The newest snapshot references the object, nothing writes it again, and the backup gave up on any absent object.

**Fix.** Readers do without these objects, so the backup [leaves them out and names them](backup-fails-after-documented-repair.md). `verify` also has a damaged id run written again.

On an idle table, nothing replaced a lost checkpoint root or file index, so `verify` named it forever. It now encodes the file index again from
the data file. For a root it commits two checkpoints, because each keeps its parent, and an empty change of the settings, up to which an idle
table's snapshots expire.

**Tests.** `damaged_object_of_the_table_is_never_copied` and `lost_id_run_is_written_again_after_verify` in `vlake-node`, and beside
the latter `lost_file_index_is_written_again_after_verify` and `lost_checkpoint_roots_are_replaced_after_verify`.
