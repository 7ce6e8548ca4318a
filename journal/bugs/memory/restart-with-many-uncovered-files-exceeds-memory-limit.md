# A node that started on many small uncovered files exceeded its memory limit

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** With 45,000 files of one row and a limit of 256 MiB, the peak was 323 MiB.

**Cause.** The loader created a future of several KB for every file before it ran the first, outside all budgets. Searches share that code.

**Fix.** A future is created when it can run.

**Cost.** None.

**Tests.** `test_node_that_starts_on_many_uncovered_files_stays_within_its_memory_limit` in `python/tests/test_sync_delta.py`.
