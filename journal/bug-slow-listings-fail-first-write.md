# The first write after a start gets 503 if listings are slow (open)

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** Each listing of `data/` takes 1.6 s. A node's first append gets 503 after 2.9 s, and the next one succeeds.

**Regression** of [moving those listings to the first commit](bug-table-copy-into-running-store-is-damaged.md). Before that, the append took 0.2 s.

**Cause.** `find_named_entries` runs two listings in sequence within the deadline of the write.

**No fix was tried.**

**Test.** `test_first_append_after_a_start_succeeds_with_slow_listings` in `python/tests/test_minio.py` is an expected failure.
