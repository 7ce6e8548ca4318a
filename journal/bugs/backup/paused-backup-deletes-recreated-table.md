# A paused backup deleted the files of a table that was created in its location meanwhile

**Found by** an independent tester (a model), in [a fix](backup-keeps-files-of-dropped-table.md) that no release had yet.

**Symptom.** A repeated backup paused. The operator activated the copy, dropped the table there, created it again and appended. The backup resumed and deleted those rows' files.

**Cause.** It emptied the directories of all other tables of that name, and had checked only before its pause that the copy was inactive.

**Fix.** It empties only those of tables that were created up to its own head. Any later table of that log has a higher number, so no pause can matter.

**Cost.** The files of an interrupted backup of a lost history stay while their table's number is above the head.

**Test.** `backup_keeps_the_files_of_a_table_that_is_created_after_its_head`.
