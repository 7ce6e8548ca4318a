# A sync that caught up took 372 of 256 MiB

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The source had added and removed 900,000 files since the last sync.

**Cause.** The paths that the log replay remembers, and the removed ones, were outside the budget.

**Fix.** Both count, as do the files of the log. An incremental listing that does not fit falls back to a full one, which starts at the newest
checkpoint. The peak was then 93 MiB.

**Cost.** Without a recent checkpoint, such a sync gets 413.

**Tests.** `removed_files_count_against_the_memory_budget` in `vlake-sync`. `test_sync_that_is_far_behind_starts_at_the_newest_checkpoint` in
`python/tests/test_sync_delta.py`.
