# An update from dicts turned a NaN in a list into null

**Found by** an independent tester (a model), as a lead.

**Symptom.** `update([{"id": 0, "scores": [nan, 1.5]}])` stored `[null, 1.5]`. An upsert of that dict and an update from an Arrow table kept the NaN.

**Cause.** A NaN clears a value, because pandas uses it for null. The conversion of dicts applied that rule at every depth.

**Fix.** A NaN in a list or a struct stays one if the column's values have an Arrow type with it. Beside strings it is still null.

**Cost.** One more pass over the nested values of an update.

**Test.** `test_update_from_dicts_keeps_a_nested_nan_as_an_upsert_does` in `python/tests/test_value_round_trips.py`.
