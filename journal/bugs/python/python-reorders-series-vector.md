# Python stored a vector that was a pandas Series in the order of its labels

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A vector with a permuted integer index was stored by label and searched by position, so it did not find itself. Any other index raised `KeyError`.

**Cause.** PyArrow reads the elements of a sequence as `series[i]`, which looks up a label.

**Fix.** The client drops the index of such a vector before the conversion.

**Test.** `test_vector_that_is_a_series_is_stored_by_position` in `python/tests/test_values.py`.
