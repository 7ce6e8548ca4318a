# A fold lowered the recall, and nothing was measured again

**Found by** two independent testers (models).

**Symptom.** After an update of the results of recurring queries, the efforts halved, and the next fold left a recall of 0.93. After a delete of 95% of 20M rows and its fold, the recall was 0.934 to 0.945.

**Cause.** Only added rows counted as a change. Updated rows are in deltas, which a search scans whole, so the measurement after the update found that little effort sufficed. A fold moves them back into cells.
It also drops the hidden rows, for which each search had raised its own effort.

**Fix.** The classes record the counts of their index (`IndexState`), and deleted, dropped and folded rows are changes too. The end of any fold starts a measurement. Neighbors in deltas are not
[settled](../../representative-recall.md#the-rules), so they never lower an effort.

**Cost.** After a fold or a large delete, searches have up to six times their effort until the measurement ends. In the test of a delete of 80%, they scan 20,100 rows before it and 7,700 after it.

**Tests.** `fold_of_updated_results_keeps_the_recall_of_their_queries` and `fold_after_a_large_delete_raises_the_effort_until_it_is_measured`.
