# Large appends that wait for a stalled backup make others fail (open)

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** Two large appends waited for the memory of [a stalled backup](../backup/stalled-backup-blocks-appends.md). An append of 1.9 million components then got 429.

**Cause** (from reading). An append waits in `MemoryShare::grow_to` without a deadline, and keeps the memory of its body meanwhile.

**No fix was tried.** A deadline would also refuse large appends that only wait for each other.

**Test.** `append_that_gets_no_memory_is_refused` in `vlake-table`, an expected failure, shows the unbounded wait.
