# An upgraded table kept the wrong types of its partition columns

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** After the first sync of a table of 081f52b, Arrow results had decimals and binary values as strings, and `int8` as `int64`. A `float32` attribute
was returned as 0.10000000149011612. The filter `ratio = 0.1` missed the row of a `float` partition.

**Cause.** The table's set of columns only grows, so it merged the types of the removed files with those of the new ones. An attribute never changes its type.

**Fix.** The sync that replaces all files of format version 2 also replaces the partition columns in the set, in the snapshot in which the new files
become visible. A `float64` attribute of a 32-bit column becomes `float32` there. Both types have one encoding, so the index stays valid.

**Cost.** The field `replaced_columns` in format version 3. A table that is too large to be registered again keeps its types. Format version 2 did not
record whether a request had declared `float64`, so a declared one changes too. Every literal that equalled a value still does.

**Tests.** `test_partition_columns_get_their_types`, `test_attribute_of_a_float_partition_can_become_float32` and
`test_attribute_of_a_float_partition_matches_its_literal` in `python/tests/test_sync_upgrade.py`.
