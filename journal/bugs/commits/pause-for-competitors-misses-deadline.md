# A committer paused for its competitors past a write's deadline

**Found by** the simulator, with `--small-scan-budget` on a partitioned or lossy network.

**Symptom.** A write on a node that reached the store got 503 after 2.9 s.

**Cause.** A node that is cut off from peers pauses up to 900 ms after each of its entries, so that the others get a turn. A write that first releases an abandoned one
needs several turns, and the pause ignored its deadline.

**Fix.** The pause ends when a queued submission has 600 ms left. Of the seeds 5000 to 7999, 4 then missed a deadline in place of 10. [Other waits](writes-miss-deadline-on-lossy-network.md) remain.

**Cost.** Such a submission races with the competitor whose turn it is.

**Test.** `commit_with_little_time_left_ends_the_pause_for_competitors` in `crates/vlake-catalog/tests/catalog/commits.rs`.
