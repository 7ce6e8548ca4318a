# A keyed `ingest --upsert` of a `.npy` file cannot be repeated

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** The same command with the same `--idempotency-key` exits with 1.

**Regression** of [the fix for default ids](keyed-npy-upsert-overwrites-rows.md). 081f52b has the bug too.

**Cause.** Default ids need an empty table, and a used key waived that check only for an append.

**Fix.** The first batch of an upsert binds the key to the whole input too, so it gets the same waiver.

**Cost.** A keyed upsert with more files than its first run is refused, as an append is. A key of an earlier release is not bound, so its repeat still needs `--first-id 0`.

**Tests.** `test_keyed_upsert_of_a_matrix_can_be_repeated` and `test_keyed_upsert_of_more_matrices_overwrites_no_other_row` in `python/tests/test_commands.py`.
