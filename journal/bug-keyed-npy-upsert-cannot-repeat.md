# A keyed `ingest --upsert` of a `.npy` file cannot be repeated (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** The same command with the same `--idempotency-key` exits with 1.

**Regression** of [the fix for default ids](bug-keyed-npy-upsert-overwrites-rows.md). 081f52b has the bug too.

**Cause.** Default ids need an empty table, and a used key waives that check only for an append.

**No fix was tried.** Pass `--first-id 0`.

**Test.** `test_keyed_upsert_of_a_matrix_can_be_repeated` in `python/tests/test_commands.py` is an expected failure.
