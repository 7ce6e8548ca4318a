# A JSON integer of 2^127 or more lost its digits

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Half of all `uuid4().int` values were stored as float64, unless their commit also had a smaller integer above 2^53.

**Cause.** The check for integers that a float64 cannot hold ignored those that did not parse as `i128`.

**Fix.** It recognizes an integer by its text. The column is then stored as JSON, as for smaller integers beyond int64.

**Test.** `test_mixed_json_values_are_returned_as_json_text` in `python/tests/test_values.py`.
