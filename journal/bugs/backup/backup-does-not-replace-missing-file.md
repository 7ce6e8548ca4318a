# A backup succeeded although the copy lacked a data file

**Found by** an independent tester of backups and purges (a model).

**Symptom.** An old file was deleted from the copy of a table with 4,700 files. The next backup copied 0 objects.

**Cause.** The backup skipped all file chunks that the copy's head had.

**Fix.** It [checks every retained object](backup-copies-damaged-file-and-keeps-it.md).

**Cost.** That of the linked fix.

**Tests.** `verify_finds_and_the_next_backup_repairs_each_damaged_or_missing_object_of_the_copy` in `vlake-node`, whose table has file chunks.
