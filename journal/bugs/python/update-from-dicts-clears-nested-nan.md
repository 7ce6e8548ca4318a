# An update from dicts turns a NaN in a list into null (open)

**Found by** an independent tester (a model), as a lead.

**Symptom.** `update([{"id": 0, "scores": [nan, 1.5]}])` stored `[null, 1.5]`. An upsert of that dict and an update from an Arrow table kept the NaN.

**Cause.** A NaN clears a value, because pandas uses it for null. The conversion of dicts applied that rule at every depth.

**Failed attempt.** A nested NaN stayed one if the new values had an Arrow type with it. A second tester showed that this is worse: `{"title": nan}`, which is how pandas clears a string, then had a float type.
It turned the column into JSON text for all rows, stored the string `"NaN"` in a column of JSON objects, or got 400. It is undone.

**What a fix needs.** Only the stored type of that field tells which is meant, and the client does not know it. The node would have to take a marker for "NaN if this field holds floats, else null".

**Tests.** `test_update_from_dicts_keeps_a_nested_nan_as_an_upsert_does` is an expected failure. `test_nested_nan_clears_a_field_that_holds_no_floats` fails with the attempt.
