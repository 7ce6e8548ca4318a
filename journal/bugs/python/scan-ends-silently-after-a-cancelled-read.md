# A scan ended without an error after a cancelled or failed read

**Found by** an independent tester (a model).

**Symptom.** `asyncio.wait_for` cancelled the read of one batch. The reader then reported the end of the scan, after 10,000 of 60,000 rows. The blocking reader did the same after an `UnavailableError`.

**Cause.** The pages came from a generator, and an exception ends a generator. `read_all` also lost the batches that it had collected.

**Fix.** An iterator object keeps the cursor, and advances it only when a page has arrived. The asynchronous reader keeps its batches until it returns them.

**Tests.** `test_cancelled_read_of_a_scan_loses_no_row` and `test_scan_continues_after_a_failed_page`.
