# One hung cache disk blocked its node's counts and registrations, and the cluster's rebuilds

**Found by** an independent tester of durability (a model), with `fsfreeze` on the cache of one of three query nodes.

**Symptom.** No generation was published in 200 s. The node stayed ready, and its counts, scans and registrations got no answer in 15 s.

**Cause.** A load wrote to the disk cache on the background compute pool, and waited without a limit. The publication waited for that load. The health monitor saw only operations that had returned.

**Fix.** Writes and removals run on threads of their own. Once none has ended for a second, the disk counts as hung: loads go on without their writes, and the node is degraded.
The tester's rebuild was then published after 3 s. [Disk stalls](../../disk-stalls.md) has the options.

**The first fix was incomplete,** as another tester (a model) showed. The writes of searches and deltas still queued behind four hung ones, and kept the memory that a publication's loads wait for. They now end early too.

**Tests.** `writes_to_a_hung_disk_release_their_budget`, `hung_disk_is_failing_and_keeps_no_writer_waiting`, and the fault `HungDisk` of the history checks.
