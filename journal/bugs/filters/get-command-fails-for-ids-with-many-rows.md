# `vlake get` failed for ids with many rows

**Found by** an independent tester (a model).

**Symptom.** For 600 ids with 20 rows each, it exited with 1: "more than 10000 rows have these ids".

**Cause.** Its batches had 1,000 ids, whatever their row count.

**Fix.** It halves the batch after status 413, as the Python client does.

**Cost.** Up to nine refused requests.

**Test.** `test_get_splits_a_batch_that_has_too_many_rows` in `python/tests/test_commands.py`.
