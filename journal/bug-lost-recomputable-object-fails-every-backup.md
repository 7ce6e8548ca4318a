# A lost checkpoint root, id run or file index failed every backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** On a table without writes, every backup failed 15 retention periods after the loss.

**Cause.** The newest snapshot references the object, nothing writes it again, and the backup gave up on any absent object.

**Fix.** Readers do without these objects, so the backup [leaves them out and names them](bug-backup-fails-after-documented-repair.md).

**Cost.** `verify` names the object, in the table and in the copy, until a checkpoint, a merge or a generation replaces it. On an idle table that may be never.

**Tests.** `damaged_object_of_the_table_is_never_copied` in `vlake-node`.
