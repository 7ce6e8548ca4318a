# The value of a skipped id widened a float32 column

**Found by** an independent tester (a model). It came with the [decision for the whole update](update-rounds-float-in-one-of-two-files.md), whose entry had accepted it as a cost.

**Symptom.** An update had 2.7 for a live id and 10/3 for a deleted one. The 1.1 of another row then read as 1.100000023841858.

**Cause.** The check of the request marked the column as widened before any row was selected.

**Fix.** The check records which rows of the request widen each column, and an attempt counts only those that it finds. If a later attempt widens other columns, it discards the earlier copies, so all files of a commit follow one decision.

**Rejected.** Converting the found rows' values again in each attempt: that needs the memory reservation of the check, which has ended by then.

**Cost.** In an update that widens a column, the values of that column are also converted one by one.

**Test.** `test_value_of_a_skipped_id_widens_no_column` in `python/tests/test_value_round_trips.py`.
