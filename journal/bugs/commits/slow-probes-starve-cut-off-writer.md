# On a slow MinIO, probes starved the commit of a writer that was cut off

**Found by** `probes_and_commits_do_not_starve_each_other_on_a_store_whose_reads_block_writes`, which failed in 3 of 28 runs: with reads of 300 ms, a commit
took 3.2 s. Tokio wakes the waiters of a watch channel in a random order, so the runs differ.

**Cause.** A node read the writer's signal only if its probes began less than 100 ms apart. On a slow store they are spaced further apart, but their
locks still overlap, so such a node never paused.

**Fix.** That interval now includes the duration of a read.

**Cost.** On a slow MinIO, a node with fewer searches reads the signal too, at most ten times a second.

**Test.** The same test, unchanged, passed 2,200 runs.
