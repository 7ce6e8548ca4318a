# Python refused `dict.keys()` as a column

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** `append({"id": documents.keys(), ...})` was refused. So were a matrix without `__iter__`, and `Decimal("NaN")` in pandas.

**Cause.** The refusal of unordered columns tested for `Set`, which the ordered views of a dict are too. The check of converted values
did not know that pandas takes a decimal NaN for null.

**Fix.** All three are accepted again, at no cost. A time in the gap of a daylight saving change, and an integer that a float32 vector
would round in an object array, are still refused.

**Tests.** `test_dict_views_and_matrices_without_iteration_are_columns` and `test_decimal_nan_of_pandas_is_null` in `python/tests/test_values.py`.
