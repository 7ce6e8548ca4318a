# `ingest` can reorder the rows that have one id

**Found by** an independent tester of the clients and connectors (a model), as a lead.

**Symptom.** Three files of one `ingest` have the same id, and the request of the second is delayed. `get` returns the rows in the order 1, 3, 2. A search by id uses
the last of them, which is not the last of the input. No row is lost.

**Cause.** Without `--upsert`, four batches are in flight after the first. The order of rows is that of their commits.

**Why it is open.** No fix was tried. Serial commits would slow every load, and to find the inputs that need them takes memory for every id, while an input may be
larger than memory. Pass `--concurrency 1`.

**Test.** `test_rows_with_one_id_keep_the_order_of_the_input` in `python/tests/test_ingest_order.py` is an expected failure. It passes with `--concurrency 1`.

**Fixed later** by [loads in the log](../../loads.md): uploads stay concurrent, and commits are ordered. The test passes.
