# Python changed the values of two kinds of pandas column

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A Categorical of a `date` and a `datetime` lost the time of day. A Series of masked vectors stored the masked components.

**Cause.** Both went to PyArrow without the checks of a list.

**Fix.** Every pandas column whose values or categories are Python objects is converted as a list of them, with its masks.

**Cost.** A Categorical of objects is converted row by row.

**Tests.** `test_categories_that_no_type_holds_are_refused` and `test_masks_of_the_arrays_in_a_series_are_kept` in `python/tests/test_values.py`.
