# Stalled counts of some tables refused those of others

**Found by** an independent tester (a model), in a fix that was never released. A second one found the case of two tables.

**Symptom.** With one hung data file and 40 counts a second, a node of 128 MiB refused 70 of 81 counts of another table. After the first fix, it refused about half beside two such tables.

**Cause.** The limit on counts and scans was one semaphore, and a count keeps its permit while it waits for the store. The memory of their pieces had the same flaw: one queue for all tables.

**Failed attempt.** A fixed half of the permits for each table only moved the bug to two tables.

**Fix.** A table gets a further permit only while it holds no more than would stay free. So `n` stalled tables settle at one part in `n + 1` each. The memory of pieces has the same rule, but a table may hold three times what stays free.
A table's first request passes both rules, and then queues behind at most one request of each other table.

**Cost.** One table's selections use three quarters of the background memory, so a small node reads fewer pieces at once. Two busy tables each get a third of the permits, and not half. Neither effect was timed.

**Limits.** As many stalled tables as the node has permits (64 at 128 MiB) still take them all. On a node whose background memory holds one piece, each piece of a healthy table can wait for one stalled call of each other table.

**Tests.** `stalled_counts_of_two_tables_block_no_count_of_a_third`, which was an expected failure, and the healthy table in `counts_that_wait_for_the_memory_of_stalled_ones_end_within_their_own_timeout`.
