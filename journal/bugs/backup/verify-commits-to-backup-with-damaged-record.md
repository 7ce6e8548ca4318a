# `verify` committed to a backup whose record was damaged

**Found by** an independent tester of `verify` (a model).

**Symptom.** One bit flipped in a backup's `data/backup-record`, and one in its `.base` object. `verify` on a node with `--roles query` took the backup from snapshot 5 to 6, and advised
to repeat the backup. After a commit to the source, that backup failed with "a node has committed to the copy. Back up to a new location". With an intact record it succeeds.

**Cause.** `is_standby_copy` uses `read_backup_record`, which treats a damaged record as absent. So `should_defer_commits` permits the commit that requests the index's repair.

**Fix.** Nothing commits to a backup until it is [activated](../../activation.md), and both predicates are deleted.

**Test.** `test_backup_with_a_damaged_record_can_be_repeated_after_verify`.
