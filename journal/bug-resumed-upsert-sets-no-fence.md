# A resumed keyed `ingest --upsert` sets no new fence (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A keyed upsert stops, another load is killed with a delayed batch, and the first runs again with its key. The late batch then overwrites its
acknowledged row.

**No regression.** 081f52b has it too, and [the fix for late upsert batches](bug-late-upsert-batch-overwrites-later-load.md) missed it.

**Cause.** The fence is a delete under the key `KEY/f`, whose repeat returns the first receipt.

**No fix was tried.** Each run could use a new key for its fence.

**Test.** `test_late_batch_replaces_no_row_of_a_resumed_upsert` in `python/tests/test_commands.py` is an expected failure.
