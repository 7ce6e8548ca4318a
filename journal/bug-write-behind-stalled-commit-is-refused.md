# Open: a write behind a stalled commit gets 429 although the index is idle

**Found by** the simulator, with seed 2038 and `--mixed-sizes`, after an unrelated change had shifted its timing. A later change shifted it again.

**Symptom.** On a lossy network, a write above the reserved rate got "the index has no room yet" while the index had no work. It committed nothing.

**Cause.** The gate bounds the values that a node is committing. An earlier write held that reservation for 2 s, until its direct commit, and the
next one waits for only 0.7 s.

**Open.** No fix was tried. One candidate admits the write without the reservation if the head shows no unindexed row. Until then, the
simulator's rule on refusals can fail for any seed that reaches this case.

**Test.** `write_behind_a_stalled_commit_is_not_refused_while_the_index_is_idle` in `vlake-node` is expected to fail.
