# A lost old log entry failed every backup

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** The table answered, but each backup gave `data_loss` for an entry before the newest checkpoint, until its snapshots had expired.

**Cause.** A backup replayed the log from the oldest retained snapshot to find its objects, and gave up on any failure. A lost `.change` object had the same effect,
and a lost first entry had it for good.

**Fix.** A binary search finds the first snapshot from which the replay succeeds, and the copy starts there. The report names the lost objects. What an earlier
backup has of them stays in the copy.

**Cost.** Up to one replay for each step of that search, and only after a loss.

**Test.** `backup_starts_after_a_lost_object_of_the_log_that_only_earlier_snapshots_need` in `vlake-node`.
