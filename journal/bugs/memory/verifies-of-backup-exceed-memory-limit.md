# Concurrent verifications of a backup exceed the memory limit (open)

**Found by** an independent tester of `verify` (a model).

**Symptom.** A backup had 8 tables, each with two retained deletes of 900,000 string ids. Under 32 concurrent `verify` calls, a query node of 256 MiB peaked at 317 and 360 MiB in two runs.
The same calls on the live tables took 175 MiB.

**Cause, from the code.** `verify_copied_snapshots` calls `Reachability::compute` outside `run_inspection` and `verify_lock`, so the node's bound on inspections does not apply to it.

**Fix.** None was tried.

**Test.** `test_concurrent_verifications_of_a_backup_stay_within_the_memory_limit` is an expected failure. It is not strict, because the peak depends on timing.
