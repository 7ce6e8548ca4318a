# A pending batch of a stopped `ingest` duplicated the rows of `--upsert`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A client was paused while its batch waited for an index. After a smaller `ingest --upsert`, ids had two rows.

**Cause.** The batch had committed before [the load fence](late-ingest-request-duplicates-upserted-rows.md), and took effect after the upsert.

**Fix.** The upsert waits for the pending writes after its fence.

**Cost.** One more request, and that wait. At first it [also waited for a deferred load](../commits/upsert-waits-for-deferred-load.md).

**Test.** `test_upsert_waits_for_pending_writes_after_its_fence` in `python/tests/test_commands.py` checks the order of the requests.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
