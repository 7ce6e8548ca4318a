# A Python update of one float32 value changed the matches of other rows

**Found by** an independent tester (a model).

**Symptom.** After an update with 2.7, HTTP returned another row's 4.1 as 4.099999904632568. An attribute that was added later became `float64`, and `rating >= 4.1` missed that row. The fix of [rounded numbers](update-rounds-numbers.md) had caused this.

**Cause.** Python names float64 for each of its floats, and a requested float64 went into a float32 only if they were equal.

**Fix.** A float32 column takes a number whose shortest digits a response would return, whichever type the request names.

**Rejected.** Naming no type for Python's floats: pandas and Polars would keep the bug.

**Tests.** `test_python_float_keeps_a_float32_column_that_has_its_digits` in `python/tests/test_value_round_trips.py`. Two cases of `test_python_update_widens_a_column_and_keeps_the_other_rows` required that 0.1 widens the column. They now use 0.1234567891, which no float32 holds.

**Cost.** Python reads 2.7 back as the float32 2.7, which differs from the float64 in the eighth digit. A number with more digits still widens the column, as an upsert does, and a later attribute is then `float64` unless it is declared as `float32`.
