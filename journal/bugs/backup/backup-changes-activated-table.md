# A backup changed a table that had been activated in its destination

**Found by** an independent tester (a model).

**Symptom.** A backup was activated in place, to undo a delete. Before its first commit, the original's scheduled backup ran again, succeeded, and took the live table from 1,000 rows to 10.

**Cause.** A backup checked only that the destination's log is a prefix, and an activation writes no entry.

**Options.** An entry for every activation would decide each race. But `activate` would then no longer return the backup's snapshot, and the repair of a token would commit too. Not built.

**Fix.** A backup refuses an active destination. It checks before its first write, and again after it has named its placeholder in the record. An activation reads that record after it
has written its own, and commits an empty change if a placeholder is announced. So one of the two sees the other.

**Cost.** Two reads of the token for each backup. The activation of a backup that was interrupted just before its commit returns the next snapshot.

**Tests.** `backup_does_not_change_a_copy_after_its_activation_has_returned` activates the copy before each write of a backup. `commit_to_the_copy_before_any_write_of_a_backup_keeps_its_table_readable`
used to activate before the backup began, which is refused now. It activates just before its commit, with the same races and assertions.
