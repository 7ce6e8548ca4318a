# Python's `update` changed values, or skipped rows

**Found by** several independent testers (models).

**Symptom.** Objects of an `arrow.json` column became strings, `b"cafe"` became `"63616665"`, `"cafe"` two bytes, the period 2030-01-05 the month 3796-08, and a time lost its nanoseconds. Ids of bytes matched no row.

**Cause.** `to_pylist` loses digits and extension types. Strings, floats and extensions were sent without a type, and the node tried the stored type without regard to the requested one.

**Fix.** `_update.py` converts Arrow arrays from their storage, embeds JSON text as it is, decodes ids, and describes each column whose JSON is ambiguous. `is_convertible` in `write/new_column.rs` is the table of the stored types in which
the text of a requested type keeps its meaning. PyArrow has no accessor for the parameters of its own extension types, so the client renames their keys in the serialized schema and reads that back.

**Rejected.** Describing every column: the fixture of format 4 showed that even a repeated update of plain strings then got 409. Arrow as the body of an update. It is a new interface, it cannot say that a row leaves a column unchanged, and HTTP clients would keep the JSON path with its own rules.

**Tests.** `test_all_writes_and_reads_agree`, `test_python_update_refuses_a_value_that_would_get_another_meaning`, `test_python_update_widens_a_column_and_keeps_the_other_rows` and
`test_python_update_takes_ids_of_bytes` in `python/tests/test_value_round_trips.py`.

**Cost.** Intervals are refused, as in `append`. A request with floats or hexadecimal-looking strings now has other bytes, so a new client that repeats the key of an old one gets 409.
