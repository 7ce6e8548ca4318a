# The interrupted first backup of a recreated table could not be completed

**Found by** an independent tester of backups and purges (a model).

**Symptom.** The second run was refused as a copy of another table.

**Cause.** The log of the copy ended among the entries of the dropped table, and a backup refuses to replace the copy of a dropped table.

**Fix.** The entries are [added atomically](interrupted-backup-destroys-earlier-backup.md), so the copy has no table or the current one. A partial log that
an earlier release has left is still refused if it opens, because it looks like a backup of the dropped table.

**Cost.** None beyond that change.

**Tests.** `first_backup_of_a_recreated_table_is_completed_after_any_write` in `vlake-node`.
