# Writes on healthy nodes miss their deadline on a lossy network (open)

**Found by** the simulator: in 8 of 1,000 seeds with `--small-scan-budget`, 1 of 600 with `--mixed-sizes` and 1 of 2,000 plain ones.
[One of the causes](pause-for-competitors-misses-deadline.md) has been fixed since.

**Symptom.** A write gets 503 after 2.9 s, or succeeds after over 3 s. A repeat succeeds, and no answer was wrong. With eight writers whose writes are all pending, S3 latency
and a fifth of the messages lost, it is frequent.

**Cause.** Several waits share the deadline, and each is bounded only by itself: for the index leader's health, for the committer, for the last writer and for
confirmations. A lost answer also makes a live pending write look [abandoned](pending-upsert-commits-after-503.md), and its release takes a log entry before the write's own.
A checkpoint between two attempts, which the simulator's thresholds make frequent, costs another attempt.

Later, 3 of the small-budget seeds 5000 to 6499 failed. In the two that were traced, lost messages gave the nodes different views, so several committed at once.
The write's node lost entries to the others, and waited about a second for a committer whose reachability kept changing.

**Not fixed.** Releasing abandoned writes in the entry of the new one would save the most. That changes the commit protocol, and was not tried.

**Test.** `writes_beside_pending_writes_end_in_time_on_a_lossy_network` in the simulator, an expected failure.
