# Python raised `ArrowInvalid` for chunks of a nested column

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An append failed for chunks of a list of structs with a field of the type null, a dictionary and a partly null fixed-size list.

**Cause.** The [fix for chunks with null arrays](python-chunks-with-null-array-fail.md) cast the chunks to one type, and PyArrow's cast made an
invalid array.

**Fix.** There is no cast. The normalization records which fixed-size lists have become lists in any chunk, and converts those in all.

**Cost.** Chunks that differ are normalized twice.

**Tests.** `test_chunks_with_a_null_array_beside_a_field_of_the_type_null` in `python/tests/test_values.py`.
