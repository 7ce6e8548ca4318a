# A hung cache disk took the threads of a directory store

**Found by** the history check on a directory, in CI: 38 calls got 503 during its fault `HungDisk`.

**Symptom.** On one of three nodes, every read of the log timed out after 2 s, for as long as the cache disk hung.

**Cause.** The writes of background loads took one blocking thread each, without a bound. The cache refuses writes once it has hung for a second, but a burst within that second had taken all 32 threads,
which a directory store needs too. In the same run, queued reads of a slow cache disk delayed all calls of a node by up to 2.2 s, probably in the same way.

**Fix.** The cache's writes take at most half of the threads, and its reads a quarter. A write that waits for a thread ends when the disk is hung. A read that waits is a miss once the disk is stalled, or after a second.

**Rejected.** Threads of the cache's own: tests with paused time wait only for the runtime's blocking threads.

**The first bound was too tight.** It was 4 writes, of which 3 for loads. The history check then failed in two of three runs of CI, where restarted nodes took up to 38 s to be ready.
In one pair of runs beside the recall tests, its faults took 121 s with that bound and 104 s with the present one, and 381 against 201 searches were slow. Both passed, so the bound is not proven to be the cause.

**Cost.** A node of 1 GiB reads at most 8 whole values at once, and writes 16.

**Tests.** `burst_of_writes_to_a_hung_disk_leaves_threads_for_the_store` and `queued_reads_are_misses_once_the_disk_is_stalled`.
