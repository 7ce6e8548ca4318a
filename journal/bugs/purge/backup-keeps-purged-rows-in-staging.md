# The backup after a purge kept erased rows in its `_staging`

**Found by** an independent tester of operations (a model).

**Symptom.** A node is killed during a backup to a directory. A delete, a purge and a successful backup follow within an hour. A file in `_staging` of the backup still has
a part of a data file with the erased row.

**Cause.** Only a write removed abandoned staging files, and only those older than an hour. No node runs on a backup, so the file stayed until a backup wrote there after that hour.

**Fix.** A writer holds a `flock` on its staging file. Each backup first removes the staging files of its destination that have content and no lock.

**Cost.** One system call for each write to a directory. A backup can fail a concurrent write to its destination whose lock it cannot see: one of an earlier release, or of
another machine on a network file system with local locks. Nodes therefore keep the rule of one hour for their own store, as does a backup to a file system without locks.

**Tests.** `backup_removes_the_recent_staging_file_of_a_crashed_backup` in `vlake-node`, and `removal_of_abandoned_uploads_takes_only_the_staging_files_of_crashed_writers` in `vlake-storage`.
