# A float16 returned another value if the files disagreed on the column's type

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** 1.099609375 returned as 1.0996094.

**Cause.** A float16 had the shortest digits of a float32, and the [fix for float32](../lake-tables/promoted-float-returns-other-value.md) left it out.

**Fix.** It has the digits of the equal float64 in such a column.

**Cost.** Longer numbers there.

**Test.** `test_float16_keeps_its_value_if_another_file_has_float64` in `python/tests/test_values.py`.
