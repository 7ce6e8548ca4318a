# A read added quotation marks to text

**Found by** several independent testers (models).

**Symptom.** An Arrow scan returned the partitions `month=01` to `month=12` as JSON text. Python's `get` returned `'"Harbour"'` with the type `string` if another row had a number in that column.

**Cause.** The summary has an integer and a string type for such partitions, and the description ignored `is_text_partition`. Python left its JSON text unmarked.

**Fix.** `describe_summary` describes a text partition as `string`. Python gives JSON text the type `arrow.json`, as a scan does.

**Tests.** `test_partition_type_is_decided_over_all_files_also_after_an_update` and `test_python_results_mark_json_text` in `python/tests/test_value_round_trips.py`.

**Cost.** PyArrow before version 19 has no such type, and still returns plain strings.
