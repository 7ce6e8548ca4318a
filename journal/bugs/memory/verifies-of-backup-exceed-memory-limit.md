# Concurrent verifications of a backup exceeded the memory limit

- **Found by** an independent tester of `verify` (a model).
- **Symptom.** A backup had 8 tables, each with two retained deletes of 900,000 string ids. Under 32 concurrent `verify` calls, a query node of 256 MiB peaked at 317 and 360 MiB in two runs.
  The same calls on the live tables took 175 MiB.
- **Cause.** `find_earlier_objects` replayed the retained log outside `run_inspection`, so the node's bound on inspections did not apply to it.
- **Fix.** It runs as an inspection.
- **Cost.** Large verifications of backups wait for each other, in time slices.
- **Test.** `test_concurrent_verifications_of_a_backup_stay_within_the_memory_limit`.
