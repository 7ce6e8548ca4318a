# A plain sync accepted a Delta log that was restored from a backup

**Found by** an independent tester (a model).

**Symptom.** Once the restored log had reached the synced version number, a sync got 200 and a deleted row returned.

**Cause.** The sync saw that the synced commit had changed, and only fell back to a full listing. The binding compares version numbers.

**Fix.** `reject_other_branch` refuses with `stale_metadata` if the log has other content under the synced version. It hashes the synced number of bytes, so a copy of the log with new times passes, and so does a commit that was read while it was being copied. If a cleanup has deleted that commit, nothing shows the branch.

**Cost.** One lookup and up to two small reads for each sync that lists files.

**Tests.** `test_restored_log_that_has_grown_again_needs_a_replacement`.
