# Deletes by filter take every node above its memory limit (open)

**Found by** an independent tester (a model).

**Symptom.** On 32M rows, one delete by filter of 6% and then 70 small ones took an index node and an ingest node of 256 MiB to 339 to 349 MiB. Those nodes only followed the log. Updates by id do the same.
In the test, each delete adds 4 MiB, which is one bit for each row of the table.

**Cause.** `Removals::add_rows` copies the whole bitmap of each file that a commit touches. A node keeps its last 64 snapshots, and `exceeds_size` in `log/snapshot_caches.rs` measures only their tombstones.

**Direction of the fix.** Share the bitmaps between snapshots as batches, as tombstones are, and count them in the same budget. No fix was tried.

**Test.** `test_deletes_by_filter_keep_other_nodes_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` is an expected failure.
