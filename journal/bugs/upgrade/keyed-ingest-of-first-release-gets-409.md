# A keyed `ingest` of a large Parquet file by 0.1.0 gets 409 from a later command

**Found by** an independent tester of upgrades (a model), and repeated once.

**Symptom.** After 0.1.0 had loaded a Parquet file above `--batch-size` with `--idempotency-key`, the same command of a later release got 409 at its first part.
That of 081f52b gets it too. No row is duplicated. Small Parquet files, `.npy` and JSON Lines files, and the loads of 081f52b repeat without an error.

**Cause** (from reading). 0.1.0 sent such a file as Arrow batches. Since 0602b32 the parts have other bytes under the same keys.

**Not fixed**, and no fix was tried: it needs the parts of 0.1.0, byte for byte.
Finish such a load with the command of 0.1.0, or run it with `--upsert` and without the key.

**Test.** `test_keyed_ingest_of_the_first_release_can_be_repeated` in `python/tests/test_key_upgrade.py`, an expected failure on a store that 0.1.0 wrote.
It fails CI if the repeat adds a row.

**Closed later.** Since [loads are in the log](../../loads.md), the key of every earlier release's load is refused by design. The test requires that refusal, and no new row.
