# Searches still fail after a stall of MinIO has ended

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** MinIO was unresponsive for 8 s during searches of 12 tables. Searches got 503 for another 2 to 12 s on idle cores, and for up to 28 s on busy ones.

**Probably a regression.** In one run before [the bound on abandoned reads](../memory/paused-minio-exceeds-memory-limit.md), all 825 searches succeeded. Both versions
of that bound have the bug.

**Cause.** An unanswered probe was repeated every 20 ms, up to 16 probes for each table. Each has several requests, and each of those up to three attempts.
When the store returned, that load made the probes miss their timeout of 2 s, and each failed one was replaced at once.

**Fix.** Until a probe of the table succeeds, the delay of a repeat doubles, up to 500 ms. In a simulated stall of 20 s, a table sent 163 probes before, and now at most 60.

On busy cores, the tester's script had no failed search after the stall in two runs. Without the backoff, searches failed for another 27 s in the one run that ended normally.

**Cost.** After a stall, a search can wait up to 500 ms for the next probe.

**Test.** `probes_back_off_during_a_stall_of_the_store_and_succeed_soon_after_it`.
