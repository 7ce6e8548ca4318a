# A creation takes over 3 s on a distant MinIO (open)

**Found by** an earlier tester's script, whose setup failed after two fixes: the [reservation of names](../../table-names.md) and [durable puts](../../minio-durability.md).

**Symptom.** At a round trip of 120 ms, 6ef9239c created a table in 2.5 s. After those fixes, five of five creations got 503 at 2.9 s, and repeats did not help.

**Cause.** A creation now commits to two logs, and each put takes one or two more round trips. It needs about 50 in sequence, and a store's first one over 80.

**Partial fix.** On MinIO, a creation or a drop first times one request, and gets 120 such round trips if that is more than a call's deadline. A stalled store still gives 503 within 3 s.
A creation then took 6.0 s. With 80 round trips, the store's first one still got 503 after 9.9 s, although it had committed.

**Open.** The call is slower than promised. The puts of the write token and of its record [now overlap with the reservation](../../minio-slow-writes.md), which was not timed at that distance. Both fixes stay, because the bugs that they end lose writes.

**Test.** `table_is_created_and_dropped_on_a_distant_minio_but_not_awaited_on_a_stalled_one`. `creation_ends_within_the_deadline_on_a_minio_that_is_120_ms_away` is an expected failure.
