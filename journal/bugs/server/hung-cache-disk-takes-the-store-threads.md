# A hung cache disk took the threads of a directory store

**Found by** the history check on a directory, in CI: 38 calls got 503 during its fault `HungDisk`.

**Symptom.** On one of three nodes, every read of the log timed out after 2 s, for as long as the cache disk hung.

**Cause.** The writes of background loads took one blocking thread each, without a bound. The cache refuses writes once it has hung for a second, but a burst within that second had taken all 32 threads,
which a directory store needs too. In the same run, queued reads of a slow cache disk delayed all calls of a node by up to 2.2 s, probably in the same way.

**Fix.** The cache's writes take at most 4 threads, and its reads a quarter of them. A write that waits for a thread ends when the disk is hung. A read that waits is a miss once the disk is stalled, or after a second.

**Rejected.** Threads of the cache's own: tests with paused time wait only for the runtime's blocking threads.

**Cost.** Not measured. A node of 1 GiB now reads at most 8 whole values at once, and one of 16 GiB 128.

**Tests.** `burst_of_writes_to_a_hung_disk_leaves_threads_for_the_store` and `queued_reads_are_misses_once_the_disk_is_stalled`.
