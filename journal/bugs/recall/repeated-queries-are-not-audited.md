# Repeated queries are audited only once (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** Clients repeat 100 cross-modal queries on 100,000 x 64. Then rows arrive that the calibrated path misses for them. After 1,000 simulated seconds of audits their recall is still 0.834.
  If the same queries begin only after the append, the audits restore their recall within that time.
- **Cause.** An audited query becomes a sample of its stratum, and `select_new_query` skips each query that is near-identical to a sample, whatever rows have arrived since.
  A sample leaves only when an audit of another query replaces it. So traffic of fewer than 224 distinct queries in a stratum ends all its audits.
- **No fix was tried.** A sample should be skipped only while the table has the rows on which it was measured.
- **Test.** `audits_notice_new_rows_that_repeated_queries_miss` in `vlake-node`, an expected failure.

**Fix.** A repeated query is audited when its stratum has no new one, and replaces its earlier copy among the samples. Its test is no longer an expected failure.
