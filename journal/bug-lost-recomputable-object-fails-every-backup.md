# A lost checkpoint root, id run or file index failed every backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** On a table without writes, every backup failed 15 retention periods after the loss.

**Cause.** The newest snapshot references the object, nothing writes it again, and the backup gave up on any absent object.

**Fix.** Readers do without these objects, so the backup [leaves them out and names them](bug-backup-fails-after-documented-repair.md). `verify` also has a damaged id run written again.

**Still open.** Nothing writes a lost checkpoint root or file index again, so `verify` names it until a checkpoint or a generation replaces it. On an idle table
that may be never. No call fails.

**Tests.** `damaged_object_of_the_table_is_never_copied` and `lost_id_run_is_written_again_after_verify` in `vlake-node`.
`lost_file_index_is_written_again_after_verify` is expected to fail.
