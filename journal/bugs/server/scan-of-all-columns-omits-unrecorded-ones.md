# A scan of all columns omitted those that the table had not recorded

**Found by** an independent tester (a model), before the release. It is fixed.

**Symptom.** On a table of release 0.1.0 whose footers no index node had read, a scan with `"columns": ["*"]` returned only ids and vectors, and no error. So did a table with over 1 MiB of column names, for the later names.

**Cause.** `ColumnRead::new` refused `*` for such a table, but a scan had already replaced `*` by the recorded names.

**Fix.** `expand_columns` has the check, so no caller can expand `*` without it.

**Test.** `test_scan_of_all_columns_is_refused_until_the_table_has_recorded_them`.
