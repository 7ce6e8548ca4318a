# The test of an unreadable log entry did not always set up its fault

**Found by** CI, in one of three runs. A developer (a model) traced it.

**Symptom.** In `minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced`, a call succeeded although the last log entry seemed to lack its read quorum. It failed in 5 of 32 runs on a loaded machine, and was listed as a possible loss of durability.

**Causes.** Both are in the test's setup. No recorded call took an unreadable entry for absent.

| Failure | Record | Cause |
| --- | --- | --- |
| All three calls succeed (6 failures) | A proxy's record of two of them: the listing of `media/log` ends with `media/log/keys/key-...`, and the test reads that as the entry's content. In the one that was read to its end, MinIO answers each later `GET media/log/0/000/2` with 200 or 206, and the delete commits as entry 3 | The test damaged the last listed object. If the creation's put is hedged, the creation reads its own entry and writes a key pointer, which sorts last. The entry stayed on four drives |
| Only `get_fresh_head` succeeds (2 of 120 runs, once the first cause was removed) | Both times the table's cached head was 2 before the calls began, and the call returned 2. The proxy's record of a passing run shows the read of entry 2 before the fault | Opening a table hedges its probe every 20 ms. On a loaded machine one of those outlived the opening, and read the entry while it was intact. That happened in 44 of 199 runs. The call then succeeded if the check of the log's end was not yet due |

**Fix.** The test lists only the directory of entries, and asserts the path. The requests of the table that must be behind fail from its opening until the fault is in place, and the test asserts that its head is 1. The fault, the three calls and the expected results are unchanged.
Four other tests selected their entry in the same way, and two had the same reader. An independent tester (a model) confirmed both causes from the records. A longer hedge delay in the tests on the mock was undone, because it changed their timing.

The test then passed 48 times in a row, 12 at a time. Four of those runs took a minute longer. In an earlier such run, MinIO had needed that minute to start, which nearly exhausted the 60 attempts to create the bucket. A start and a restart now get 180 s.

On the mock, `entry_that_is_replaced_before_the_server_notices_an_outage_is_reported_by_its_writer` failed in 7 of 40 runs. The mock gave every object the same ETag and time, so a writer that had checked its entry took a replacement of the same size for it. The ETag is now a hash of the content, as on MinIO.

**Failed attempt.** The first guess was that the test starts before MinIO has noticed both offline drives. With a wait for 20 consecutive listings, 13 of 25 runs failed. That experiment ran 40 tests at once, so it probably had more hedged creations.
A second guess, from MinIO's source, was that its quorum for listings can rise again after it has fallen. No record shows that.

**Cost.** None in the product.
