# A repeated backup overwrote a foreign file in the destination

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** The destination had a user's file, or one that another table's backup needed, at the path of a registered file that only an earlier
snapshot had. The first backup left it, and the second replaced it.

**Cause.** Every file id below the end of the copy's head counted as copied, also one that the earlier backup had left out. The search for other owners
looked only at the newest snapshot of each table.

**First fix.** A backup replaces a registered path only if a complete snapshot of the copy has that file, the content found has the file's size or its start, and
it matches no file that a table of the destination has ever had. That still cannot tell damage from a foreign file of the same size, so the content found is first saved as
`PATH.replaced-RANDOM`.

**Cost.** The saved files stay until their owner deletes them. A copy that has changed in both size and start is not repaired until it is deleted.

**Tests.** `repeated_backup_keeps_a_foreign_file_at_the_path_of_a_removed_file`, `repeated_backup_keeps_a_file_that_an_earlier_snapshot_of_another_table_needs` and
`foreign_file_that_has_replaced_the_copy_of_a_file_is_never_lost` in `vlake-node`.

**Final fix.** That still moved a foreign file. A backup now leaves every file with other content at a registered path, and names it, so a damaged copy must be deleted by its owner.
Only an unreadable object whose ETag proves the same content is written again. The test is `repeated_backup_keeps_a_foreign_file_of_the_size_of_its_copy`.
