# An Iceberg source that was created again during a delayed sync was refused

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** A follower read table B from the catalog while its node restarted. B was dropped, and C was created in another directory. The node applied B and
then refused C until its next commit, so searches returned B's rows.

**Regression** of [the rule for other tables](stale-catalog-replica-returns-dropped-table.md).

**Cause.** The time of B's first sync was when the node ran the request, which was after C's commit.

**Fix.** Both clients send `catalog_response_time_ms`. The node records the earlier of that time and its own.

**Cost.** A request field, which earlier nodes refuse. If the client's clock is behind, a stale response can be applied, and
[the table stays on the dropped source](slow-client-clock-keeps-dropped-source.md).

**Limit.** C is still refused if it is created while the catalog's response for B is in transit, or if the client does not send the field. That is the
[refused staged table](staged-iceberg-table-is-refused.md).

**Test.** `test_source_that_is_created_again_during_a_delayed_sync_is_followed` in `python/tests/test_superseded_syncs.py`.
