# Appended near-duplicates hid the indexed row

- **Found by** an independent tester of clients (a model).
- **Symptom.** After 12 near-duplicates of an indexed row were appended, no search for that row's own vector returned it, and recall@10 was 0.90. With `k=1`, one
  near-duplicate sufficed. The new test showed the same for uncovered files, and 0.94 under `dot`.
- **Cause.** The row had only its record's code, because it had no near-duplicate when its segment was built. The appended rows had fine codes or exact distances.
  An estimated squared distance is too high by the squared norm of the code's error, which near zero is `sqrt(dimension) / 2` deviations, and no check knew that bias.
  The check for near ties also tolerates the loss from one row, looks only at the tenth result for a smaller `k`, and does not see uncovered rows.
- **Fix.** A candidate's margin includes the bias. After the uncovered rows are merged, `list_unresolved_rows` checks the request's own k-th result. The search
  rescores if a row is excluded within a bias that exceeds its deviation, or if a row's error spans five distinct, far more precise rows at the k-th.
  A larger `k` [needs more of them](large-k-rescores-unrelated-rows.md).
- **Not built.** Subtracting the bias from the scores leaves the row in random order within its group, and gives negative distances.
- **Cost.** Such a search reads the vectors of about `k` rows unless they are cached, and scans the uncovered files twice. Every search copies its candidates once.
- **Limit.** Under `dot`, a row with fewer than five near-duplicates has the scores of an ordinary near tie. That costs at most half a result on average for each such row.
  [Copies have their own check](uncovered-copies-displace-indexed-copies.md).
- **Test.** `indexed_row_is_ordered_among_its_appended_near_duplicates` in `vlake-node`.
