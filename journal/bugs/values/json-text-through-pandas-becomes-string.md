# The JSON text of a number that is sent back through pandas becomes a string (open)

**Found by** an independent tester (a model).

**Symptom.** An update with `scan().read_all().to_pandas()` changed `{"a":1}` to a string with that text. So did `to_pylist()` and DuckDB.

**Cause.** Those forms drop `arrow.json`, and a requested string is stored as a string.

**Fixed for objects, arrays and strings.** A column refuses a requested string that is the JSON of one of those, if reads can return it as JSON text. Python names the type of such a `str`.
At first only a column whose values had no attribute type did so. Now the scan's own rule decides, which adds columns of JSON strings and those with values of several kinds. One such value refuses the whole update.

**Why the rest cannot be fixed.** It takes an update whose values in that column are all numbers or booleans. The column `title` has `"Harbour"` and `1984`:

| | The user | The right value |
| --- | --- | --- |
| 1 | scans the second row, and writes back `to_pylist()`, which is `[{"id": 1, "title": "1984"}]` | the number |
| 2 | corrects that row with `[{"id": 1, "title": "1984"}]` | the string |

The client gets equal objects, on equal tables. A refusal of both would refuse the plain correction, and every later title that looks like a number.

**Tests.** `test_json_text_that_has_lost_its_type_is_refused` and `test_json_text_of_scalars_keeps_its_values_through_pandas` in `python/tests/test_value_round_trips.py`. `test_json_text_of_a_number_keeps_its_value_through_pandas` is a strict expected failure.

**Cost.** Python must send a string that is such JSON as JSON text with the type `pyarrow.json_()`, for those columns.
