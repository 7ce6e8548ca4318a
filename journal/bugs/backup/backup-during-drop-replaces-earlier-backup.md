# A backup across a drop replaced the earlier backup by the new table

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The table was dropped and created again while a backup ran. The backup succeeded, and the copy had only the new, empty table.

**Cause.** A further round took the new head, and did not check the copy's history again.

**Fix.** Each round of [the new design](../../backup.md) makes all checks, and refuses a copy with another uuid.

**Cost.** None.

**Tests.** `backup_across_a_drop_and_a_new_creation_keeps_the_earlier_backup` in `vlake-node`.
