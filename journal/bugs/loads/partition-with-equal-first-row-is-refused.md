# `ingest` refused another partition whose file had the same first row

**Found by** an independent tester (a model).

**Symptom.** Two machines loaded `tenant=a/part.parquet` and `tenant=b/part.parquet`, which shared only their first id and vector. The second was refused as a rerun for 24 hours.

**Cause.** The [fix for reruns with other partitions](rerun-with-other-partitions-repeats-rows.md) had removed the partitions from the fingerprint of the first row, so one stored row decided that two files were the same.

**Fix.** That fingerprint includes the partitions again. The second one, which omits partitions and generated ids and which only unfinished loads have, covers about the first 256 KiB of rows.

**Test.** `test_ingest_loads_another_partition_with_the_same_first_row`, after a finished and after a stopped load.

**Cost.** Not timed: each file's first rows are read once more. Files count with the batches towards the 100,000 fingerprints of an input. A rerun with other partitions or generated ids is no longer recognized by a file whose first 256 KiB have also changed, nor once the load has finished.
