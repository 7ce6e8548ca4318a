# A partition attribute kept the wrong type of format version 2 after an empty version

**Found by** an independent tester of the second fixes of sync (a model).

**Symptom.** 081f52b had synced a Delta table whose partition columns are attributes. The source was empty at the first sync after the upgrade, or at the last one
before it. For later rows, `rate = 0.1` matched nothing, `rate > 0.1` matched 0.1, a decimal was returned as `'1.50'`, and an `int32` as `int64`.

**Cause.** A sync [replaced an attribute's column](../upgrade/upgraded-partition-columns-keep-wrong-types.md) only if it removed a file of format version 2 and added
files in one commit.

**Failed attempt.** A sync into a table without files also replaced an attribute's partition column that was recorded with another type. But such a table has no record of the format
that wrote its types. An independent tester of that fix (a model) made a declared `float64` attribute `float32` without any upgrade, and `rate = 16777217` then matched 16777216. So it is undone.

**Fix.** The migration to format version 4 marks the attributes of format version 2 as inferred, and a version's fingerprint has the types of the source's schema. Every sync gives an inferred
`float64` attribute the type `float32` if the schema has that, whichever files it adds or removes. A declared attribute keeps its type. A column whose files disagree is returned with the schema's type.

**Limit.** No other change of an attribute's type is made by a sync. The staged file indexes use the types of the head, so a wider type would have to commit before the version does.
Such a version is refused, and the message names `attribute_types`.

**Tests.** `test_attribute_of_a_float_partition_becomes_float32_after_an_empty_version` in `python/tests/test_sync_upgrade.py` checks the fix.
`test_declared_type_of_a_partition_attribute_stays_after_an_empty_version` in `python/tests/test_sync_delta.py` checks that an unchanged column keeps a declared type.
