# Appends got 429 until a rebuild ended

- **Found by** an independent tester of limits (a model).
- **Symptom.** One client appended to a growing table whose rebuilds were slow. From the sixth append on, each got 429.
- **Cause.** The gate admitted nothing above the reserved rate while the table had outgrown its model, lacked its first generation, or waited for a fold that a rebuild held up.
- **Fix.** A write within the scan budget waits for such work for half of its timeout, and then commits. Only a full queue for deltas still refuses it.
- **Cost.** Such a write takes 0.35 s longer, and 0.5 s for each million components. That delay is all that slows a client down, so clusters can grow
  beyond four times their size during a long rebuild, and a table without a generation is scanned exactly. Searches are then slower.
  [A later fix](../maintenance/first-build-admits-unbounded-rows.md) bounds the rows of a table without a generation.
- **Unchanged.** A write above the scan budget still waits for the index, and is not refused.
- **Test.** `slow_first_build_refuses_no_append` and `slow_rebuild_of_an_outgrown_model_refuses_no_append`.
