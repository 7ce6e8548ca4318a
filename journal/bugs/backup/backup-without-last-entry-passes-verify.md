# A backup without its last log entry passed `verify`

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** The last entry of a copy, a delete, was lost. `verify` reported nothing, and searches returned the deleted row.

**Cause.** The backup's record names its last entry, but only commits compared the log with it.

**Fix.** A search for the head fails with `data_loss` if the log ends before that entry, and `verify` runs one. The next backup repairs the copy.

**Cost.** Such a copy answers nothing until it is repaired or its record is deleted. A copy that 081f52b wrote has no record until its next backup. A node that
already runs on the copy reads the record only in `verify`, or when it is over four entries behind.

**Test.** `copy_without_its_last_entry_fails_until_the_next_backup` in `vlake-node`.
