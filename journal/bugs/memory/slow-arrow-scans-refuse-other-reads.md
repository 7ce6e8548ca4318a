# Two slow Arrow scans make an idle node refuse batches and gets (open)

**Found by** an independent tester (a model).

**Symptom.** While two clients read Arrow scans at 2 MB/s, 12 of 15 batches of 200 searches, and 12 of 15 gets of 1,000 rows, got 429. The node had 340 of 2,048 MiB resident. JSON pages at the same rate caused no refusal.

**Cause.** `stream_arrow_rows` keeps a page's reservation, up to half of the result budget, while it sends the page. Only the JSON stream frees its rows for a waiter.

**Direction of the fix.** Shrink the reservation to the encoded page, and use small pages for a slow client. No fix was tried.

**Test.** `test_slow_arrow_scans_leave_the_memory_for_a_get` in `python/tests/test_unbudgeted_memory.py` is an expected failure.
