# An object whose read gave an I/O error was never repaired

**Found by** an independent tester of durability (a model), with changed bytes on btrfs, which answers as a bad sector does.

**Symptom.** With such a checkpoint root, every call of the table got 503. A base run was never rebuilt, and a backup's copy of a data file failed every later backup.

**Cause.** A directory store reported each I/O error as a passing failure. Only MinIO's objects could count as unreadable, and the replay from a parent checkpoint needed proven damage.

**Fix.** A read that fails twice with `EIO`, `EBADMSG` or `EUCLEAN` makes the object unreadable. That starts the repairs that only recompute: of the index, of checkpoint roots and of path tables. `verify` names the object.
It is still no proof of a loss, so nothing gives up an object's content for it.

**Tests.** `range_is_unreadable_only_after_a_repeated_media_error` and `root_whose_reads_fail_is_replaced_by_a_replay_and_then_by_a_checkpoint`.
