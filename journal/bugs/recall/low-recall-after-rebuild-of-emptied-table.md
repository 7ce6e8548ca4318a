# An index that was not shown to meet the target was searched as if it did

**Found by** an independent review of the code and its documents (a model).

**Symptom.** All rows of a table were deleted, the table was rebuilt, and 19,000 rows with a norm of 1e-5 were appended. They had a recall of 0.22 to 0.69. By the code, a generation that had
missed the target was searched at an ordinary effort too, and an unmeasured one inherited an effort below 1.

**Cause.** A rebuild without rows trains on the placeholder `[1, 1, ...]`. Seen from there, the short rows are near-duplicates, and
[were dropped as copies](appended-near-duplicates-are-dropped-as-copies.md). And a search took the generation's effort without a look at its measurement.

**Fix.** Besides the fix of the copies, `select_effort` trusts an effort only if a calibration has met the target on stored rows. An unmeasured generation, which includes one that was trained on the
placeholder, gets at least 2. One that has missed the target gets 256, which scans a few million rows and rescores every near tie.

**Cost.** A search of such a table took 16 to 42 ms on a busy machine, until its next rebuild. An unmeasured generation costs about twice the work, usually for 10 s.

**Tests.** `short_rows_under_a_model_that_was_trained_without_rows` in `vlake-node`, and `search_effort_counts_only_if_a_current_calibration_has_met_the_target` in `vlake-query`.
