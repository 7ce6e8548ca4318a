# Uncovered copies displaced indexed copies

- **Found by** an independent tester of the recall fixes (a model).
- **Symptom.** Under `dot`, a table had 10 indexed copies of the query and 10 uncovered copies of a near-duplicate. Recall@10 was 0.53 to 0.61 until a delta covered them.
- **Cause.** Copies share one code and so one error, which moves all of them past the uncovered rows. The check for near ties sees only the index, and the check for
  precise rows counts copies once.
- **Fix.** For each group of indexed copies, `list_unresolved_rows` estimates how many results its error swaps with uncovered rows. The search rescores above the limit
  of the check for near ties, 5.5% of the results. If the results have copies, the uncovered scan extends by their error, so that displaced uncovered rows count too.
- **Failed attempt.** With the plain deviation, the test's recall was only 0.95, so the estimate uses twice the deviation.
- **Cost.** Codes cannot tell a copy from a near-duplicate. So a search also rescores if its k-th result has several copies both in the index and in uncovered files.
  Searches without uncovered rows, or without copies among their candidates, read nothing more.
- **Test.** `indexed_copies_are_ordered_against_uncovered_copies_of_a_near_duplicate` in `vlake-node`.
