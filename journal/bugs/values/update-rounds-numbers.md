# An update rounded numbers

**Found by** several independent testers (models).

**Symptom.** 1790000000000000001 became 1.79e18 in a float64 column, and 19.99 became 19.989999771118164 in a `float64` attribute whose file has float32. `"1e-50"` became 0.00 in a decimal column, and `"2024-01-01"` four bytes.

**Cause.** The check of a float tested only its magnitude, and the file's type came before the attribute's. Decimals were compared at 38 fractional digits, which neither very small nor very long ones have.

**Fix.** `json_arrays/scalars.rs` parses exactly. A float32 holds a number that it equals, or whose shortest digits a read would return. The second case is off where a read widens the value: in a wider attribute,
and beside files of another type. It was also off if the request named float64, which [changed the matches of other rows](python-float-widens-float32-column.md).

**Rejected.** Accepting only equal floats: a JSON client that writes back the 0.1 that it has read would widen the column.

**Tests.** `test_update_keeps_a_value_that_the_stored_type_would_change` and `test_update_does_not_round_a_wider_attribute_to_its_files_type` in `python/tests/test_value_round_trips.py`.

**Cost.** A float with more digits than a float32 has makes a float32 column float64, as an upsert does. `numpy.float32` keeps the type.
