# An update with an empty NumPy array turned a list column into JSON text

**Found by** an independent tester (a model).

**Symptom.** After `np.array([])` for a list of strings, a scan returned JSON text for all rows. For an attribute, the update got 400. The table of conversions had introduced this.

**Cause.** The array's type is a list of float64, which does not convert to a list of strings. Only a column of nulls was exempt from that check.

**Fix.** The check runs on the built array, and skips each field without values, at any depth. An attribute without a column stores empty lists with its own type.

**Tests.** `test_type_of_a_field_without_values_does_not_count` and `test_empty_array_may_be_the_first_value_of_an_attribute` in `python/tests/test_value_round_trips.py`.

**Cost.** A candidate type is built before it can be rejected.
