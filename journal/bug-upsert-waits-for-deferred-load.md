# `ingest --upsert` waits for the rebuild of another load (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** An upsert of one row took 10 to 12 s beside an `add-files` of 800,000 rows. Beside a deferred append without an index node, it took 30 s.

**Regression** of [the fix for pending batches](bug-pending-ingest-batch-duplicates-upserted-rows.md). 081f52b took 0.06 s in the first case.

**Cause.** `fence_loads` also flushes deferred writes, whose rows a later upsert hides anyway.

**No fix was tried.** It could wait only for the pending writes that are not deferred.

**Test.** `test_upsert_does_not_wait_for_a_deferred_append` in `python/tests/test_commands.py` is an expected failure.
