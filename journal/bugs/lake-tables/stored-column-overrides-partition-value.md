# A stored column overrode a lake table's partition value

**Found by** an independent tester (a model).

**Symptom.** The Delta log gave a file the partition `tenant = 'b'`, and the file stored other values under that name. `deltalake` found both rows by a filter, and vlake none.

**Cause.** Partition values served only the columns that a file lacks, which is the rule for Hive paths in `add-files`.

**Fix.** `FileSchema::override_columns` hides such a column from results, attributes and the copy of an updated row, and the survey summarizes the partition value in its place. A file with field ids keeps its stored column, as the Iceberg specification requires. The rule applies when a file is read, so it also covers files that are already synced.

**Options that were dropped.** Refusing a contradicting file needs a comparison of every value across types, and refuses tables that their own readers accept. Hiding the column in the file's layout would leave the synced files wrong.

**Cost.** An index that was built from such a file keeps the stored values until its next rebuild. The column's summary keeps the stored type.

**Tests.** `test_partition_value_overrides_a_stored_column`.
