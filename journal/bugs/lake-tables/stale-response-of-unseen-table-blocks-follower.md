# One stale response for an unseen Iceberg table kept a follower on it

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A stale replica named a dropped table of another directory, which no sync had seen. Its rows came back, and each current response was then refused.

**Regression** of [the attempt to follow every staged table](staged-iceberg-table-is-refused.md). f488cb4 refused that response.

**Cause.** Every unseen table was followed, and the source was then recorded as replaced.

**Failed attempt.** An unseen table that was newer than the source's first synced file was followed, and the source stayed restorable. That applied stale responses for
[both tables](stale-response-returns-replaced-table.md).

**Fix.** By [the rule for other tables](stale-catalog-replica-returns-dropped-table.md), an unseen table needs a commit after the source's first sync.

**Cost.** A table that was staged before that sync [is refused](staged-iceberg-table-is-refused.md).

**Still open, and no rule can fix it.** Source A is renamed away, X is created and dropped under its name, and A is renamed back. The responses A, X (stale), A
equal A, X, A (stale) after an ordinary replacement by X, and so do all files. The last A must be refused there, so it is refused here, until A has a commit or
its file is synced by name. f488cb4 does the same.

**Tests.** `test_stale_replica_brings_no_dropped_table_of_another_location_back` and `test_stale_response_of_an_unseen_table_that_is_newer_than_the_source_is_refused` in
`python/tests/test_sync_iceberg.py`. `test_current_response_undoes_a_stale_one_after_a_rename_back` is an expected failure.
