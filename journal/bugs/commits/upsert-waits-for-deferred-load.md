# `ingest --upsert` waits for the rebuild of another load

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** An upsert of one row took 10 to 12 s beside an `add-files` of 800,000 rows. Beside a deferred append without an index node, it took 30 s.

**Regression** of [the fix for pending batches](../loads/pending-ingest-batch-duplicates-upserted-rows.md). 081f52b took 0.06 s in the first case.

**Cause.** `fence_loads` also flushed deferred writes, whose rows a later upsert hides anyway.

**Fix.** Its flush has `skip_deferred=true`, and so waits only for the writes that take effect when they become visible.

**Cost.** One query parameter. A node of an earlier release refuses it, and the command then waits as before.

**Test.** `test_upsert_does_not_wait_for_a_deferred_append` in `python/tests/test_commands.py`.
