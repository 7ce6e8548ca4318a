# The Python client changed values without an error

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** The column `"en"` was stored as `e` and `n`, a datetime after a date lost its time, and the JSON values 1.5 and true
came back as 1.5 and 1.0.

**Cause.** PyArrow infers one type and coerces the other values, and the client trusted it in both directions.

**Fix.** A column of Python objects is converted back and compared, unless all values have one simple type. A difference is
refused with its column and row, and in a result it gives JSON text. Scalars in place of columns and complex vectors are refused.
Masks and nanoseconds are kept.

**Cost.** A column of nested or mixed objects takes a comparison in Python for each value. Result objects with different keys are
JSON text, where they were structs with added nulls.

**Tests.** `test_values_that_no_type_holds_are_refused`, `test_malformed_columns_are_refused` and
`test_mixed_json_values_are_returned_as_json_text` in `python/tests/test_values.py`.
