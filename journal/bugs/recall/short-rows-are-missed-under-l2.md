# Cross-modal queries missed a few short rows under l2

**Found by** an independent tester of searches (a model).

**Symptom.** 30 of 400,000 rows had a norm of 0.3 and the others of 1. They were the nearest rows of every query with a common offset, and those had a recall of 0.91 to 0.94.

**Cause.** A row near the table's center scores high for every query that is far from all rows. It is not far from its centroid, and neither its cell's mean nor its radius shows it.

**Fix.** Half of a segment's [extreme rows](rare-dimension-queries-lose-recall.md) are those with the highest score for a query at the center, which the offsets of their scan
codes give. A query that is far from all rows opens all clusters, up to 4,096, and so scores them. That entry has the cost and the limits.

**Test.** `cross_modal_query_finds_a_few_short_rows` in `vlake-index` has 0.83 without the fix and 0.995 with it.
