# A backup's location kept the files of a dropped table

- **Found by** an independent tester (a model).
- **Symptom.** A table's first backup was killed. The table was dropped, created again with the same rows, and backed up there. A row that was then purged stayed in the files of the first backup.
- **Cause.** A backup swept only the directories of its own table.
- **Fix.** After its commit, it empties those of every other table of that name. The log's drops would not name a table of a lost history, so it lists the directories.
- **Cost.** Two listings for each backup.
- **Test.** `backup_deletes_the_objects_of_an_interrupted_backup_of_a_dropped_table`.
