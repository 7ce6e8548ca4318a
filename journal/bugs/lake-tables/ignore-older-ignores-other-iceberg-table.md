# `ignore_older` ignored a switch to another Iceberg table

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** A request without `seen_snapshot` named a table whose last commit was earlier than that of the previous source. The sync reported no change.

**Cause.** The times of two metadata files were compared even if their table UUIDs differed.

**Fix.** Only a file of the same table can be older, as in 081f52b.

**Cost.** None.

**Tests.** `test_ignore_older_does_not_compare_the_times_of_two_sources` in `python/tests/test_sync_iceberg.py`.
