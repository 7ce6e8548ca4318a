# Python raised `ArrowTypeError` for chunks of which one had a null fixed-size list

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** Concatenated Polars frames with a struct of a string and an `Array` could not be appended if one had a null.

**Cause.** A fixed-size list with nulls is sent as a list. That was decided for each chunk, so the chunks got different types.

**Fix.** The chunks are cast to their common type. The request has the same bytes as for one chunk.

**Cost.** One more cast of such a column.

**Test.** `test_chunks_of_which_one_has_a_null_array_are_appended` in `python/tests/test_values.py`.
