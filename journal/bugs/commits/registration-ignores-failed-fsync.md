# A registration succeeded after its `fsync` had failed

**Found by** an independent tester of durability (a model), with a device that rejected the file's blocks.

**Symptom.** `add-files` exited with 0. After a remount, `get` gave `data_loss`.

**Cause.** The failure was answered with 503, so the client repeated the call. Linux reports a failed write-back once, and then marks the pages clean. The repeat validated the page cache, and its `fsync` succeeded.

**Fix.** The sync precedes the validation. Its failure drops the file's cached pages and gives 400, which says that the file must be written again. A later call validates what the disk has.

**Rejected.** A list of the failed inodes in the node. Another node on that machine would not have it, and one error of a log entry's `fsync` would block the table until a restart.

**Test.** `failed_sync_of_a_file_is_told_from_a_source_that_has_no_sync`.
