# One snapshot had different results on a node that could not hold an uncovered file

- **Found by** an independent tester of histories (a model). A regression of [the check for copies](../recall/uncovered-copies-displace-indexed-copies.md), in no release.
- **Symptom.** With indexed copies and uncovered rows slightly behind them, 5 of 400 result lists differed between a node that held the uncovered file and one that streamed it.
- **Cause.** A streamed or a short remote scan also returns rows beyond the requested distance. They counted in the estimated loss, so only that node rescored.
- **Fix.** The search drops those rows before it decides.
- **Test.** `rescoring_does_not_depend_on_whether_a_node_holds_the_uncovered_files` in `vlake-query`.
