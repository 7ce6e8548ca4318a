# A stale response brought back an Iceberg table that a sync had replaced

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A and then B were written, and the first sync found A. B got A's name and was synced. A stale response for A was applied, and searches returned A's
rows until the next current response.

**Regression** of [keeping a source restorable](stale-response-of-unseen-table-blocks-follower.md). f488cb4 refuses the response, and 081f52b applies it.

**Cause.** The responses A, B, A (stale) and all files equal those of A, B (stale), A, where B was dropped before the staged A got the name. Following B was a guess,
and every rule for the third response was wrong in one of the two histories.

**Fix.** The guess is not made. By [the rule for other tables](stale-catalog-replica-returns-dropped-table.md), B is refused until it has a commit or its file is
synced by name. From then on A is refused.

**Cost.** [More staged tables are refused](staged-iceberg-table-is-refused.md).

**Test.** `test_stale_response_does_not_undo_the_swap_of_a_table_staged_before_the_first_sync` in `python/tests/test_sync_iceberg.py`.
