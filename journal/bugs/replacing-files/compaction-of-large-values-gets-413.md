# A compaction of rows with large values got 413

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** 300 rows with an image of 300 KB were upserted with equal vectors. A node with 1 GiB refused their compaction, which 081f52b accepted.

**Cause.** The comparison of columns read 256 rows at a time, whatever their size.

**Fix.** It takes that number from the file's mean row size, and halves it while a read exceeds the memory.

**Cost.** None.

**Test.** `test_compaction_compares_values_that_exceed_the_memory_together` in `python/tests/test_row_matching.py`.
