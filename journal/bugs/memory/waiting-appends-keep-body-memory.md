# Large appends that wait for a stalled backup made others fail

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** Two large appends waited for the memory of [a stalled backup](../backup/stalled-backup-blocks-appends.md). An append of 1.9 million components then got 429.

**Cause** (from reading). An append waits in `MemoryShare::grow_to` without a deadline, and keeps the memory of its body meanwhile.

**Fix.** A stalled backup or registration [gives up its memory](../lake-tables/stalled-source-blocks-appends.md). And a write gets 429 once no request has received memory for 30 s of its wait.
A fixed deadline would also refuse large appends that only wait for each other.

**Cost.** A write that waits for one registration which holds the memory for over 30 s gets 429, and its client sends it again.

**Tests.** `append_that_gets_no_memory_is_refused` in `vlake-table`, and `request_outlasts_its_timeout_in_a_queue_that_advances` in `vlake-core`.
