# Default ids of a keyed upsert overwrote other rows

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `ingest --upsert --idempotency-key` ran again with one more `.npy` file, and replaced a row of another writer.

**Cause.** [A used key waived the check of default ids](keyed-npy-ingest-cannot-repeat.md), but only an append bound its key to all batches.

**Fix.** An upsert gets the waiver only if its key is bound to all batches. The first fix gave it none, which [refused the identical command](keyed-npy-upsert-cannot-repeat.md).

**Cost.** The repeat of an earlier release's upsert needs `--first-id 0`.

**Test.** `test_keyed_upsert_of_more_matrices_overwrites_no_other_row` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
