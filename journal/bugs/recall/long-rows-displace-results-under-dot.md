# Under dot, a few long rows displaced true results

**Found by** an independent tester of the fixes to searches and memory (a model). 081f52b has it too.

**Symptom.** Six rows with one huge component were appended to 60,000 unit rows, and the queries were 0 in those components. Recall@10 was 0.93 for a component of 1e5, and 0.69 to 0.74 from 1e6 to 1e13. The status reported 0.99.

**Cause.** The error of such a row's code exceeds all true scores. So the row became one of the k results, and raised the threshold by which the search prunes. [Rescoring](../searches/one-large-row-makes-searches-take-seconds.md) began only at a
score of 1e6, and the search had kept no row to replace it.

**Fix.** A search also rescores each candidate whose error is that of a long row, and whose estimate is within six deviations of the typical scores. If that leaves fewer than k rows above the threshold, it starts again
with as many more results as it has rescored rows. Beyond 1,000 more, it scans the table exactly.

**Cost.** Such a query searches the index twice or more. Each long row costs one store read, until its vector leaves the cache. Calibration and the monitor do not repeat a search, so they can report too low a recall for these queries.

**Test.** `long_rows_that_are_orthogonal_to_the_queries_displace_no_result` in `crates/vlake-node/tests/recall/main.rs`.
