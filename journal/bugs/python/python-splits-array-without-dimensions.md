# Python split a 0-dimensional array of a string into characters

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `delete(np.array("12"))` deleted the ids `"1"` and `"2"`. As a column, such an array gave one character to each row.

**Cause.** The check for a string preceded `tolist()`, which returns one.

**Fix.** Lists and columns share one check for single values, which includes everything with the shape `()`. They are refused.

**Cost.** None.

**Tests.** `test_array_without_dimensions_is_not_split_into_characters` in `python/tests/test_values.py`.
