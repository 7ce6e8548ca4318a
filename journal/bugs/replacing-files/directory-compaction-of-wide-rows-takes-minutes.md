# A compaction from a directory took minutes for 300,000 wide rows

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With 20 string columns, `add-files DIRECTORY --remove` took 148 s, and 4 s with 081f52b.

**Cause.** The [comparison of rows](add-files-remove-drops-file-with-equal-vectors.md) read 256 rows at a time, and each read decoded the pages and
dictionaries of all columns again.

**Fix.** The first read measures the rows, and each further one fills its budget. Vectors are streamed, and eight pieces are read at a time.

**Cost.** None beyond that comparison, which a call avoids by naming its new files.

**Test.** `test_compaction_beside_its_input_reads_many_rows_at_a_time` in `python/tests/test_removal.py`.
