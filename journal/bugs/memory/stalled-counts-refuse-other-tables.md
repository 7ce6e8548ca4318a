# Stalled counts of one table refuse those of others (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** With one hung data file and 40 counts a second, a node of 128 MiB refused 70 of 81 counts of another table.

**Cause.** The new limit on counts and scans was one semaphore, and a count keeps its permit while it waits for the store.

**Fix.** One table gets half of the permits. That halves the concurrent counts of a node with one table, and two stalled tables can still take all.

**Test.** `counts_are_limited_and_a_stalled_one_blocks_no_count_of_another_table`, which had asserted that refusal. `stalled_counts_of_two_tables_block_no_count_of_a_third` is an expected failure.
