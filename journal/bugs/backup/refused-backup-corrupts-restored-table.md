# A refused backup corrupted the restored table

**Found by** an independent tester of backups and purges (a model).

**Symptom.** A node on the copy committed while a further backup ran. The backup was refused, and the restored table answered `data_loss` from then on.

**Cause.** The history was checked only at the start. The backup then wrote 32 entries at once, so those after the one that the node had won were created.

**Fix.** One put-if-absent [commits all new entries](interrupted-backup-destroys-earlier-backup.md). If the node wins it, the log stays as it is. If the
backup wins, the node completes the import and commits after it. Every earlier entry of the copy is compared with the table's before anything is written.

**Cost.** A backup reads both logs whole. One that loses this race leaves the objects that it had copied, which nothing references.

**Tests.** `commit_to_the_copy_before_any_write_of_a_backup_keeps_its_table_readable` in `vlake-node` commits on a running standby before each write in turn.
