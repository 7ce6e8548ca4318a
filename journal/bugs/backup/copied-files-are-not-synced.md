# A power loss destroyed an activated copy or a backup, and brought back purged rows

**Found by** an independent tester (a model), with power losses on real file systems.

**Symptoms.**

- A backup was copied into a directory store with `cp -r`, activated and written to. After a power loss the copied files were empty, and the table with its acknowledged writes was unreadable.
- A backup to a location that `cp -r` had just filled succeeded, and was unreadable after a power loss.
- The backup after a purge deleted the purged rows, and a power loss restored them.

**Cause.** The checks read other programs' files from the page cache, and synced none of them. A deletion did not sync its directory.

**Fix.** `Store::sync_all` runs after the checks of an activation and before its record, which includes the automatic activation of an old table. A backup calls it before its commit and after its deletions.
A sync of each checked object was not built: it would miss the log entries and the objects of earlier snapshots, and take one `fsync` for each file.

**Cost.** On a directory, those calls wait for all unwritten data of the file system. MinIO gets [64 requests](../../minio-durability.md), and other stores none.

**Tests.** `activation_syncs_the_copy_before_its_first_write` and `backup_syncs_its_destination_before_its_commit_and_after_its_deletions`.
