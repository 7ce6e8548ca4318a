# A rewrite that fills in a null vector returns a deleted id (open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A file is registered with `--skip-null-vectors`, and the ids of two skipped rows are deleted and upserted. After its replacement by a copy that has
those vectors, the first id is in the table, and the second one twice.

**Cause.** A skipped row is not part of the table, so a delete does not concern it, and its filled copy is a new row, as after an append.

**Why it is open.** A fold records the deleted positions of indexed rows only, and then retires the tombstone. From then on the table is the same whether or not
the id was deleted. Using the tombstones that are left would make the result depend on the time of a fold, and a refusal would stop every such rewrite in a table
with deletes. A fix needs folds to read the ids of skipped rows and to store their deletes. It was not built. Repeat those deletes and upserts after the replacement.

**Test.** `test_rewrite_that_fills_in_a_null_vector_returns_no_deleted_id` in `python/tests/test_row_matching.py` is an expected failure.
