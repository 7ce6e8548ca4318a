# Hung reads of one cache disk blocked the node's writes and the cluster's builds

**Found by** an independent tester (a model), with a `disk_read_delay_ms` of 20 and 60 s on one of three nodes.

**Symptom.** That node's appends, updates and counts on any table waited for 16 to 118 s, and it stayed ready. Flushes on a healthy node took 60 s, against 1 s without the delay.

**Cause.** Scans read the disk cache on the compute pools, so a few searches blocked all their threads. A read counted as slow only once it had returned. The [earlier fix](hung-cache-disk-blocks-node-and-rebuilds.md) covered only writes and removals.

**Fix.** A monitor finds a read that has run for a second. Until it returns, the node is degraded and bypasses the disk. The pools get new threads, and the waiting searches and loads go on with the store.
[Hung cache reads](../../hung-cache-reads.md) has the options and the cost.

**Tests.** `test_hung_reads_block_no_call`, `reads_are_misses_until_a_hung_read_ends`, `new_threads_run_the_jobs_behind_a_blocked_one_in_order` and `read_of_a_runnable_thread_is_not_hung`.
