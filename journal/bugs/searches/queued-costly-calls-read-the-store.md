# Costly calls that waited on their owner made the coordinator read the store

**Found by** `vlake-bench live --costly large-k` on a sharded table, while measurements of classes competed with the costly searches for their turns.

**Symptom.** About a second after 2% of searches with `k` = 1,000 began, the nodes refused a quarter of all other searches with the reason `peers`, and their p99 rose from 39 ms to between 230 and 880.

**Cause.** A call counted as lost when its owner had answered later calls for 1 s. Ordinary calls overtake costly ones by design, so that held for every costly call that queued. Its coordinator then scanned the shards
itself, and loaded their sections from the store on its I/O threads. The retry budget did not bound that, because ordinary answers earned it. An owner's silence of 125 ms had the same effect on all costly searches
that were older than 1 s. And an owner that refused a costly call became the last choice for all calls.

**Fix.** Each reply tells whether its owner's queue of slices advances, and a costly call is not lost meanwhile. It also tolerates a silence of at least 0.5 s. Costly calls have a retry budget of their own, and their refusal
does not penalize the owner.

**The first fix was incomplete.** On 4 billion rows with two zones, the nodes still read 164 to 214 GB from the store in 24 s. A replica in the other zone gets no ordinary calls, so it reports nothing, and a queued call to it
looks like silence. That is a reading of the code, which a unit test confirms. A search of at least 10 ms of predicted CPU time now fails over only if its owner fails or is unreachable. This has not run on many machines.

**Tests.** `large_search_never_reads_the_store_while_its_silent_owners_are_reachable`, `sliced_measurement_waits_for_an_owner_that_runs_slices_and_else_reads_the_store`,
`old_measurement_outlasts_a_short_stall_of_its_owner` and `refused_costly_calls_leave_the_owner_and_the_retry_budget_to_ordinary_ones`.
