# `activate` succeeded after its sync had reported lost data

**Found by** an independent tester (a model), in [the fix](copied-files-are-not-synced.md) that added that sync.

**Symptom.** The device rejected one file of a copy. The first call got 503, and the command's repeat 200. After a remount, `get` gave `data_loss`.

**Cause.** The kernel reports such a failure once, and only [a registration](../commits/registration-ignores-failed-fsync.md) made it final.

**Fix.** An activation and a backup answer 400 too. The failure also drops the store's cached pages, so that a later `verify` or backup reads what the disk has.

**Test.** `backup_and_activation_are_not_repeatable_after_the_disk_has_lost_data`.
