# An update fixed the type of a Hive partition

**Found by** an independent tester (a model).

**Symptom.** After an update of another column, `month=06` could not become an integer attribute. After `shard=x` was registered, the updated row had 1 and its neighbor "1".

**Cause.** The copy stored each partition as an ordinary column, with the type of that moment. But a partition's type is decided over all files, also later ones.

**Fix.** The copy stores the path's text, under the extension type `vlake.hive_partition`. `LeafType::Partition` gives it the conversions and the summary of a path.

**Rejected.** `partition_values` in the copy's record, or `NAME=VALUE` in its path. Both need one file for each combination of values, so an update of rows from 1,000 partitions would write 1,000 files.

**Tests.** `test_partition_type_is_decided_over_all_files_also_after_an_update` in `python/tests/test_value_round_trips.py`.

**Cost.** Format version 5. Another engine that reads the copy sees a string column.
