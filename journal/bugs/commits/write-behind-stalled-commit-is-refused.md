# A write behind a stalled commit got 429 although the index was idle

**Found by** the simulator, with seed 2038 and `--mixed-sizes`, after an unrelated change had shifted its timing. A later change shifted it again.

**Symptom.** On a lossy network, a write above the reserved rate got "the index has no room yet" while the index had no work. It committed nothing.

**Cause.** The gate bounds the values that a node is committing. An earlier write held that reservation for 2 s, until its direct commit, and the
next one waits for only 0.7 s.

**Fix.** If the index has no work when that wait ends, the write takes a second reservation, of one scan budget, and commits if the index is still idle then. It carries its limits, so the catalog still
queues the rows that exceed the scan budget.

**What failed.** The first fix took no reservation. Writes that arrive together also time out together, so just after a delta about 43 of them saw one idle head
and committed in one entry. `many_appending_clients_keep_the_backlog_bounded` found that when cache leases shifted its timing.

**Cost.** Behind a stalled commit, a write that does not fit in the second reservation waits for the commits that hold it.

**Test.** `write_behind_a_stalled_commit_is_not_refused_while_the_index_is_idle` in `vlake-node`, which was an expected failure.
