# An update with decimals turned numeric columns into JSON text

**Found by** an independent tester (a model).

**Symptom.** DuckDB's `0.5` and `sum(7)` are decimals. After an update with them, a scan returned a float64 and an int64 column as JSON text.

**Cause.** A decimal converted only to a decimal, and its JSON is a string.

**Fix.** An integer or a float takes the string of a requested decimal. A float does so only if its shortest digits are that number.

**Not changed.** A decimal that the column cannot hold, such as 0.5 beside integers, keeps its own type, as in an upsert. The column then has [two kinds](column-stays-json-text-after-correction.md).

**Tests.** `test_numeric_column_takes_a_decimal_that_it_holds` and `test_float_column_does_not_round_a_decimal` in `python/tests/test_value_round_trips.py`.

**Cost.** Each such float is formatted once.
