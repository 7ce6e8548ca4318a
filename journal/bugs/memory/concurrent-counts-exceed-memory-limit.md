# Concurrent counts exceed the memory limit (open)

**Found by** an independent tester (a model).

**Symptom.** On 8M rows, 7% of them deleted by filter, 400 concurrent counts took a node of 512 MiB to about 990 MiB, and none got 429. Without the delete, the peak was 317 MiB.

**Cause,** from reading the code. `Node::count_rows` takes no admission permit, and `RowSelector::stream_files` copies the deletion vectors of 256 files for each call, in no budget. Scans, and changes by filter, use the same selector.

**Direction of the fix.** Limit the running selections, and reserve or share their deletion vectors. No fix was tried.

**Test.** `test_concurrent_counts_stay_within_the_memory_limit` in `python/tests/test_unbudgeted_memory.py` is an expected failure.
