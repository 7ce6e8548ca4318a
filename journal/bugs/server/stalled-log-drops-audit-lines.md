# A stalled log drops audit lines (open)

**Found by** the developers (models), as the cost of [a fix](stalled-log-blocks-node.md).

**Symptom.** While standard error takes no output, the lines beyond 2 MiB are dropped and counted, `audit` lines too.

**Cause.** `LogWriter` has one bounded queue for all lines.

**Why it is open.** With an output that stalls for any length of time, a node must drop lines, exceed its memory limit, or stop the calls that log. The earlier code stopped all calls. Refusing only the audited calls, or writing their lines to the store, was not tried.

**Test.** `audit_lines_survive_a_stall_of_the_output` in `vlake` is an expected failure.
