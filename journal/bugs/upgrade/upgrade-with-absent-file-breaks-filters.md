# A file that was absent during the upgrade lost its columns

**Found by** an independent tester of backups and purges (a model).

**Symptom.** After the file was restored, its column was unknown to `columns`, and a filter on it returned no rows.

**Cause.** The index node recorded no columns for a file that it could not read, and marked the file as recorded.

**Fix.** It waits, and tries again every minute, unless the table has removed the file. It also keeps looking for tables of version 1, which may be copied in later.
A table that was recorded wrongly before the fix stays so until the file is registered again.

**Cost.** The table accepts no attributes until the file is restored or removed.

**Tests.** `columns_are_not_recorded_while_a_file_is_absent` in `vlake-node`.
