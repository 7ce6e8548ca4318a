# The backup after a purge keeps erased rows in its `_staging` (open)

**Found by** an independent tester of operations (a model).

**Symptom.** A node is killed during a backup to a directory. A delete, a purge and a successful backup follow within an hour. A file in `_staging` of the backup still has
a part of a data file with the erased row.

**Cause.** Only a write removes abandoned staging files, and only those older than an hour. No node runs on a backup, so the file stays until a backup writes there after that hour.

**Not fixed.** No fix was tried. A recent staging file may be that of another node's running write. A file lock would tell, but earlier releases take none, and some
network file systems keep locks on one machine.

**Remedy.** Delete `_staging/.tmp*` in the backup while nothing writes to it.

**Test.** `recent_staging_file_of_a_crashed_backup_is_removed_by_the_next_one` in `vlake-storage` is expected to fail.
