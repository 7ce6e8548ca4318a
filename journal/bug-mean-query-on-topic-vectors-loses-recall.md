# Means of rows lost recall on topic vectors

**Found by** an independent tester of searches (a model).

**Symptom.** On 400,000 topic distributions, queries that were the mean of ten rows had a recall of 0.71 to 0.91, also after 10,000 of them in batches.

**Cause.** There were three.

- Calibration had lowered the effort to about 0.5, because stored rows passed with that. At an effort of 1, such a table had over 0.99.
- After its second round, a search stopped unless its own rule asked for 2.4 times the work so far. That lost rows as the table grew: see below.
- The monitor sampled only the first vector of a batch, and measured a search by id with its own row as a result.

| 2.7 million rows, `l2`, 100 queries: recall; rows scanned | Mean of 2 | Mean of 3 | Mean of 5 |
| --- | --- | --- | --- |
| A further round from 2.4 times the work | 0.960; 15,000 | 0.962; 28,000 | 0.980; 77,000 |
| That, and all clusters opened | 0.960; 16,000 | 0.964; 28,000 | 0.981; 77,000 |
| That, and twice the cells | 0.994; 49,000 | 0.992; 107,000 | 0.993; 264,000 |
| **A further round from 1.4 times the work** | 0.981; 24,000 | 0.981; 48,000 | 0.990; 116,000 |

**Fix.** The least effort is 1, and the rules that guarded lower ones are gone. An effort that an earlier version has calibrated counts as at least 1 until the table is measured again. A further round runs from 1.4 times the
work. The monitor samples every position of a batch, and leaves out the row of a search by id.

**Tests.** `mean_of_topic_distributions_finds_the_rows_with_many_topics` in `vlake-index`, and in `vlake-query` `search_effort_counts_only_if_a_current_calibration_has_met_the_target` and
`monitor_samples_whole_batches_searches_by_id_and_long_filters`.

## Cost

This is the cost of all fixes of recall together, on 3 million generated embeddings of 64 dimensions. Both versions searched the same index, in batches over HTTP. The counts are exact. The CPU times are from
one run between two of the old version, on a very busy machine, and the new build had neither LTO nor the usual inlining, so they overstate the difference.

| Queries | Before: clusters; rows; CPU ms | After |
| --- | --- | --- |
| Like the rows | 76; 20,000; 0.23 to 0.29 | 252; 46,000; 0.9 |
| Cross-modal | 383; 150,000; 0.9 to 1.0 | 1,502; 171,000; 2.7 |
| A filter that matches 1% | 214; 71,000; 0.9 | 793; 90,000; 3.5 |
