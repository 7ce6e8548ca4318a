# Under dot, moderately long rows displaced true results

**Found by** an independent tester of searches (a model). 081f52b has it too.

**Symptom.** 60,000 rows had positive, heavy-tailed components. Queries with a negative weight had a recall of 0.13 while the status reported 0.998. Appended rows with one large component gave 0.78.

**Cause.** A search keeps a row if the error of its own code could lift it to the k-th estimate. That estimate came from longer rows, whose errors had lifted them much further.
[An earlier fix](long-rows-displace-results-under-dot.md) covered only errors above a fixed size.

**Fix.** After rescoring, a search under `dot` compares the true k-th score with the estimate by which it has pruned. It allows the error of the shortest row that can have that score, which needs no typical length.
If the gap is larger, it starts again with four times the results, and after three such repeats it scans the table exactly.

**Cost.** A rescored query whose results are nearly orthogonal to it searches the index several times, or reads all data files. Calibration and the monitor do not repeat a search, so they can report too low a recall for it.

**Test.** `rows_with_heavy_tailed_components_displace_no_result_of_a_negative_weight` in `vlake-node` has 0.34 without the fix, and 1.0 with it.
