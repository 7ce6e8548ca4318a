# A backup succeeded with another file at a registered path

**Found by** an independent tester of backups and purges (a model).

**Symptom.** Each day's export had the same path and size, and the tables were backed up to one location. The second table's copy gave `data_loss`.

**Cause.** A file of the same size counted as the same file. Only the same table's earlier backup was searched for another file at the path.

**Fix.** Before its first write, a backup reads what the destination has at the path of each new registered file, and refuses other content. It
replaces a file there only if an earlier backup of the table has it, and no table of the destination matches its present content.

**Cost.** A registered file that is new to the copy and already at its path is read twice.

**Tests.** `other_file_at_a_registered_path_refuses_the_backup_before_any_write` and `file_that_the_copy_of_another_table_needs_is_not_replaced` in `vlake-node`.
