# A rerun of `ingest` repeated rows if a partition column or a generated id differed

**Found by** an independent tester (a model).

**Symptom.** After a killed run, a rerun on another machine exited with 0, and the committed rows were there twice. Its copy lay below `attempt=2`, or had a new partition that turned a column into strings. With `--first-id`, a new file that sorted first had the same effect.

**Cause.** Each fingerprint included the partition columns and the generated ids, which depend on the path and on the other files.

**Fix.** Each file gets a second fingerprint without the partitions and the generated ids, which only unfinished loads have. So the rerun overlaps the stopped load, and is refused.

**Test.** `test_rerun_with_other_partition_columns_repeats_no_row` and `killed_ingest_is_not_repeated_from_a_copy_whose_ids_have_shifted`.

**A failed attempt.** One fingerprint without the ids also refused another machine that loaded a finished matrix under other ids, which an existing test allows.

**Cost.** While the load of one is unfinished, two files that begin with the [same stored rows](partition-with-equal-first-row-is-refused.md) count as one file, whatever their partitions and generated ids. A key loads both.
