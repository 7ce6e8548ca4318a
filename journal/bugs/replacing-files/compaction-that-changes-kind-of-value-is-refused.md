# A compaction that changes the kind of a value is refused (open)

**Found by** an independent tester (a model).

**Symptom.** Rows share an id and a vector, one is deleted, and the compaction stores their durations as integers. It gets 400.

**Cause.** Only the other columns tell such rows apart, and [those count as changed](compaction-with-widened-column-is-refused.md).

**Why it is open.** The integer has no unit: 1000 may be the copy of a live `1 s` or of a deleted `1000 s`. Any match can return a deleted row.

**Test.** `test_compaction_that_stores_a_duration_as_an_integer_is_accepted` in `python/tests/test_row_matching.py` is an expected failure.
