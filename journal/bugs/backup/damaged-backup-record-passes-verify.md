# `verify` passed on a backup whose record was damaged

**Found by** an independent tester of purges and backups (a model). f488cb4 has it too.

**Symptom.** A bit flipped in `data/backup-record`, and another in a data file of an earlier snapshot. `verify` reported no problem.

**Cause.** `read_backup_record` ignores a damaged record, so that the copy stays readable. `verify` then took the table for no backup, and skipped its earlier snapshots.

**Fix.** `verify` names the damaged record, and says that it has not read those snapshots. The next backup replaces the record, as it did before.

**Cost.** One more read for each `verify`.

**Limit.** A backup whose record is deleted cannot be told from a live table.

**Test.** `verify_of_a_copy_names_a_damaged_record_and_the_next_backup_replaces_it` in `vlake-node`.
