# A backup omitted files of its retained snapshots

**Found by** an independent tester of backups and purges (a model).

**Symptom.** After a compaction of registered files, the copy listed the earlier snapshots, `verify` passed, and a search on one gave `data_loss`.

**Cause.** Reachability counted a registered file as released from its removal on, because its owner may delete it. `verify` read only the newest snapshot.

**Fix.** A backup copies every file of a retained snapshot. If the owner has deleted one, the copy [expires those snapshots](backup-fails-after-documented-repair.md).
In a copy, `verify` has a further part that reads the removed files and the index objects of the earlier snapshots. In a live table it does not, because the
documented repair of a lost file is its removal, after which `verify` must pass. A copy that an earlier release wrote counts as live until its next backup.
Nodes request no repair in a copy that has no index node and no commit of its own, because that commit would refuse the backup that repairs it.

**Cost.** The copy holds the removed files, and `verify` of a copy reads more.

**Tests.** `verify_finds_and_the_next_backup_repairs_each_damaged_or_missing_object_of_the_copy` in `vlake-node`, and `test_backup_restores_and_is_continued` in Python.
