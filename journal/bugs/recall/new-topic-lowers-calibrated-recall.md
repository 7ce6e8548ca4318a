# Rows of a new topic lower the recall of the calibrated path (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** A table of 100,000 x 64 measures ordinary queries, and queries on a topic that it has no rows for. Then 15% more rows arrive, all on that topic, which starts no rebuild.
  Further queries on the topic get a recall of 0.939, 0.944 and 0.940 with three seeds, and nearly all are calibrated. On 200,000 rows they got 0.936, and 0.994 on the conservative path.
  With 2,000 such rows in the table before the measurement, they got 0.949.
- **Cause.** A stratum's curve is measured again only by a rebuild or after the stratum was disabled. The new rows lie in clusters that were not trained on them, and the outlier score does not show that.
  The audits disable a stratum below 0.94 at best, so they accept a recall between that and the promised 0.95 for any length of time.
- **No fix was tried.** The curves could be measured again when the table has grown, or the audits could raise the effort before they disable a stratum.
- **Test.** `queries_on_a_new_topic_keep_their_recall_when_its_rows_arrive` in `vlake-node`, an expected failure.

**Fix.** The classes are measured again after 2% of growth, and searches get more effort until that is done. At first they were conservative from 5% on, which is linear. The audits also have a window of 1,024. Its test is no longer an expected failure.
