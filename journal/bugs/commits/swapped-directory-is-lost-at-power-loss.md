# A power loss undid the rename of a directory under an acknowledged replacement

**Found by** an independent tester of the operator's tools (a model), on btrfs.

**Symptom.** A compaction renamed `exports` to `exports.old` and `exports.new` to `exports`, and a replacement registered the new file. After a power loss the commit was there, and the second rename was not.

**Cause.** A node keeps the handles of directories whose ancestors it has synced, and trusted one as long as it had a link. It synced `exports.old`.

**Fix.** A handle counts only while the directory and all its ancestors have the inodes that they had at that sync.

**Cost.** One `stat` for each level of the path, in place of one, beside the `fsync`.

**Test.** `sync_follows_a_directory_that_was_replaced_by_a_rename`.
