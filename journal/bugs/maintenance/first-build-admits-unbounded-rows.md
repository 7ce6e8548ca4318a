# A slow first build admitted any number of uncovered rows (open)

**Found by** an independent tester of the fixes to indexing and limits (a model). The fix of
[the appends that got 429 during a rebuild](../commits/appends-refused-while-table-grows.md) caused it.

**Symptom.** During a slow first build, four clients left 645,000 uncovered rows of 128 dimensions on a node of 512 MiB within 30 s, which is
44 scan budgets. A search took 0.8 s. After the publication they were a bulk backlog, which gets no deltas, so it kept growing.

**Cause.** The gate admitted each overdue write unless a delta was due, and a table without a generation has no deltas.

**Fix.** While a first build is registered, the gate admits such writes only up to eight scan budgets of uncovered and queued rows. Further ones get
429, which that build ends. The first generation covers up to twice as many rows with deltas, so deltas go on during the next rebuild.

**Cost.** A client that writes above the reserved rate gets 429 during a long first build. The first publication takes the time of those deltas longer.

**Tests.** `slow_first_build_bounds_the_uncovered_rows_and_covers_them_all` in `vlake-sim`.

**Limits.** Writes within the reserved rate are never refused, so they are not bounded. Nor are the rows that arrive during the rebuild for a bulk
backlog, which remains when no index node ran: no delta can pass the backlog, and a rebuild must not make a write fail.
That is open: `slow_rebuild_for_a_backlog_bounds_the_further_uncovered_rows` is an expected failure. A fix needs coverage that is not one prefix of the files.
That changes the format, and the rule by which a search reaches each row once, and was not built. The only other bound is to refuse writes during a rebuild, which [was itself a bug](../commits/appends-refused-while-table-grows.md).
