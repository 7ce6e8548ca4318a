# A Polars column of objects was stored as memory addresses

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** UUIDs in a Polars frame came back as 8 arbitrary bytes.

**Cause.** Polars exports the type `Object` to Arrow as pointers.

**Fix.** The client converts a Polars frame by column, and an `Object` column like a list of Python values.

**Cost.** None. A table that the caller has exported with `to_arrow()` holds the pointers as plain binary values.

**Tests.** `test_python_values_are_returned_unchanged[polars]` in `python/tests/test_values.py`.
