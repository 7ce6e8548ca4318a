# JSON text that is sent back through pandas becomes a string (open)

**Found by** an independent tester (a model).

**Symptom.** An update with `scan().read_all().to_pandas()` changed `{"a":1}` to a string with that text. So did `to_pylist()` and DuckDB.

**Cause.** Those forms drop `arrow.json`, and a requested string is stored as a string.

**Partial fix.** A JSON column whose values have no attribute type, such as objects, refuses a requested string that is the JSON of an object, an array or a string. Python names the type of such a `str`.

**Still open.** The text of a number or a boolean still becomes a string. So does each value of a column with a file, also a JSON one, whose values all have one attribute type: the summary does not tell that a file has the JSON type.

**Rejected.** Parsing each string, or refusing each that is valid JSON: the title `"1984"` could then not be stored.

**Tests.** `test_json_text_that_has_lost_its_type_is_refused` in `python/tests/test_value_round_trips.py`. `test_json_text_of_scalars_keeps_its_values_through_pandas` is a strict expected failure.

**Cost.** Python must send such a string for a JSON column as JSON text with the type `pyarrow.json_()`.
