# The backup after an interrupted one kept purged rows

**Found by** an independent tester of backups and purges (a model).

**Symptom.** Three of four old data files stayed in the copy after a purge and a successful backup.

**Cause.** The sweep of the copy listed all buckets only if the two heads differed in their removals, which an interrupted backup hides.

**Fix.** Every backup lists all buckets.

**Cost.** One listing for each 1,024 snapshots.

**Tests.** `backup_after_one_that_stopped_before_its_sweep_deletes_purged_rows` in `vlake-node`.
