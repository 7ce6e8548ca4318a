# One timestamp of 9999-12-31 turned a Python result column into strings

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A column in a zone east of UTC had the type `string`.

**Cause.** Its local year is 10000, and Arrow parses only years of four digits.

**Fix.** The client parses such timestamps and dates itself.

**Cost.** Such a column is parsed in Python.

**Tests.** `test_years_beyond_four_digits_keep_their_type` in `python/tests/test_values.py`.
