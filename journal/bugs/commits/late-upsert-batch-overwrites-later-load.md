# A late request of a killed `ingest --upsert` overwrote a later load (partly open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A delayed batch committed after the next `ingest --upsert` had ended, and the old value was back.

**Cause.** [The load fence](../loads/late-ingest-request-duplicates-upserted-rows.md) covered only appends.

**Fix.** The batches of an upsert carry a snapshot too, and the catalog checks it. That entry's open cases apply to them as well.

**Cost.** A running upsert uploads its batch again when another one begins.

**Test.** `test_late_batch_of_an_upsert_replaces_no_row_of_a_later_one` in `python/tests/test_commands.py`.
