# A backup or sync that outlasted `--timeout-seconds` reported that it did nothing

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** A first backup reported 0 copied objects, and a first sync "nothing changed". The data was right.

**Cause.** The client abandoned the attempt that did the work, and returned the answer of its repeat.

**Fix.** For these two calls, the stalled attempts stay open beside the repeat, and the earliest one that succeeds is reported.

**Cost.** If the first attempt's node is paused, the call returns up to 10 s after its repeat. A repeat that reaches another node behind a
load balancer may share the work, and the counts are then those of one attempt. The counts of a purge's part are still those of its last attempt.

**Test.** `backup_that_outlasts_the_timeout_reports_its_first_attempt` in `crates/vlake/tests/end_to_end/loads.rs`.
