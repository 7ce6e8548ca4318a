# Stale samples lowered the effort

**Found by** an independent tester (a model).

**Symptom.** The recall was 0.92 to 0.93, while the status said 0.965, in two cases. The items for which the sample queries had searched were appended. Or the rows that their filter matched expired.

**Cause.** After 2% of growth the stored samples were measured again, and their result replaced the curve. A sample whose neighbors are its own frames, or that has none, has a recall of 1 at every effort.

**Fix.** Stored samples only raise an effort. It falls when new queries are measured. Those can be stale within seconds too, if a client appends each item after its search. So a curve also keeps the
recall of the *settled* neighbors alone, and a measurement with too few of them lowers nothing. Audits repeat a search on the snapshot that answered it. See [the design](../../representative-recall.md).

**Rejected.** Dropping the samples without a match fixes only the second case. Observing their features again does not help in the first, because the outlier score counts only features that are too high.

**Cost.** Each change of 2% has a second measurement, on new queries. If a client appends an item for every search, its effort never falls.

**Tests.** `rows_for_the_sample_queries_do_not_lower_the_effort`, `expired_filter_of_the_samples_does_not_lower_the_effort` and `rows_that_follow_a_waiting_query_are_no_evidence`.
