# A rerun of `ingest` repeated rows if a partition column differed

**Found by** an independent tester (a model).

**Symptom.** After a killed run, a rerun on another machine exited with 0, and the committed rows were there twice. Its copy lay below `attempt=2`, or had a new partition that turned a column into strings.

**Cause.** Each fingerprint included the partition columns, which depend on the path and on the other files.

**Fix.** The fingerprint of a file's first row leaves them out. So the rerun overlaps the stopped load, and is refused.

**Test.** `test_rerun_with_other_partition_columns_repeats_no_row`.

**Cost.** Files of two partitions that begin with the same id, vector and values now count as one file, as they did without partitions. A key loads both.
