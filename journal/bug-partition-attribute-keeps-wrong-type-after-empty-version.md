# A partition attribute kept the wrong type of format version 2 after an empty version (partly open)

**Found by** an independent tester of the second fixes of sync (a model).

**Symptom.** 081f52b had synced a Delta table whose partition columns are attributes. The source was empty at the first sync after the upgrade, or at the last one
before it. For later rows, `rate = 0.1` matched nothing, `rate > 0.1` matched 0.1, a decimal was returned as `'1.50'`, and an `int32` as `int64`.

**Cause.** A sync [replaced an attribute's column](bug-upgraded-partition-columns-keep-wrong-types.md) only if it removed a file of format version 2 and added
files in one commit.

**Fix.** A sync into a table without files also replaces an attribute's partition column that was recorded with another type. It leaves out an attribute whose
type format version 3 has inferred.

**Cost.** Such a table has no record of the format that wrote its types. So a declared `float64` attribute also becomes `float32` if its partition column
changes from `double` to `float` across an empty version.

**Still open.** The wrong type stays if the column is null in all files of that sync, or if an earlier build has already synced files after the empty version.

**Tests.** `test_attribute_of_a_float_partition_becomes_float32_after_an_empty_version` in `python/tests/test_sync_upgrade.py`. Its case with a null is an expected failure.
`test_declared_type_of_a_partition_attribute_stays_after_an_empty_version` in `python/tests/test_sync_delta.py` checks that an unchanged column keeps a declared type.
