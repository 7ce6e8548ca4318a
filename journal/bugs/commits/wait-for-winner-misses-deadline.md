# A commit spent its whole deadline waiting for other nodes

**Found by** the simulator, on a lossy network, after an unrelated change had shifted its schedule.

**Symptom.** A delete on a node that reached the store got 503 after 2.9 s.

**Cause.** The sender waited two thirds of its time for a committer that had just written an entry. It then forwarded to the writer of the
newest entry and waited another third, which left nothing for a direct commit.

**Fix.** The wait for such a writer takes at most half of the remaining time.

**Cost.** Late in a call, a sender races for the log sooner.

**Test.** `sender_commits_in_time_when_both_the_committer_and_the_last_writer_stall` in `crates/vlake-catalog/tests/catalog/commits.rs`.
