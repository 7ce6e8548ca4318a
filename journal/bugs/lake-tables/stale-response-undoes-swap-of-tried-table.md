# A stale response undoes the swap of a table that was synced under its staging name

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** A is synced as `items`, and then B as `staged`. B is renamed to `items` and synced. A stale response for A is applied, and searches return A's rows
until the next current response. So it is with 081f52b.

**Cause.** A sync of an unchanged file keeps the recorded name, so that two followers that spell a name differently do not commit in turns. The response for
`items` therefore counts as the operator's choice of another source.

**Why it is open.** A fix must record the new name and the time of the rename without such commits. None was implemented.

**Remedy.** Commit to B after the rename, and sync. That records the name, and refuses A's files from before B's first sync.

**Test.** `test_stale_response_does_not_undo_the_swap_of_a_table_that_was_synced_before` in `python/tests/test_sync_iceberg.py` is an expected failure.
