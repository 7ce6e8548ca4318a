# A resumed keyed `ingest --upsert` sets no new fence

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A keyed upsert stops, another load is killed with a delayed batch, and the first runs again with its key. The late batch then overwrites its
acknowledged row.

**No regression.** 081f52b has it too, and [the fix for late upsert batches](late-upsert-batch-overwrites-later-load.md) missed it.

**Cause.** The fence was a delete under the key `KEY/f`, whose repeat returns the first receipt.

**Fix.** Each run has a random key for its fence.

**Cost.** The repeat of a finished keyed upsert makes one empty commit.

**Test.** `test_late_batch_replaces_no_row_of_a_resumed_upsert` in `python/tests/test_commands.py`.
