# Two slow Arrow scans made an idle node refuse batches and gets

**Found by** an independent tester (a model).

**Symptom.** While two clients read Arrow scans at 2 MB/s, 12 of 15 batches of 200 searches, and 12 of 15 gets of 1,000 rows, got 429. The node had 340 of 2,048 MiB resident. JSON pages at the same rate caused no refusal.

**Cause.** A page was one record batch, and kept its reservation of up to half of the result budget until the client had read it. Only the JSON stream freed its rows for a waiter.
By reading: the charge of a page's columns ended when the page was encoded, so slow clients of long values held memory in no budget. And the lists of a whole page were parsed at once, also in no budget.

**Fix.** A page is encoded as record batches of about 512 KiB, and its reservation shrinks to those that are not sent yet. If the node has waited 0.2 s for the client and another request waits for memory, the page is freed, and its remaining
batches are read and encoded again one at a time. Both streams share that logic in `ChunkSender`. The next page of a stream has the rows that its client reads in 0.2 s.

None of the 30 calls is then refused, also with 20 slow clients, and the node has 350 MiB resident.

**Options not taken.** Shrinking the reservation alone halves it, so four scans would hold the budget in place of two. Small pages alone do not help against a client that stops, or one that sends `limit`.
A record batch cannot be resumed in its middle without encoding all of it again for each piece.

**Cost.** A page has several record batches. Ten scans of 100,000 x 128 rows from Python took the node 2.94 and 2.97 s of CPU time, against 3.03 and 3.07 s before. A slow client's rows can be read twice. Like a reader of JSON, it is disconnected if the node already has one slow reader for each 8 MiB of its limit.

**Tests.** `test_slow_arrow_scans_leave_the_memory_for_a_get` in `python/tests/test_unbudgeted_memory.py`, and `slow_readers_of_arrow_pages_block_no_other_client_and_get_the_same_rows` in `vlake`.
