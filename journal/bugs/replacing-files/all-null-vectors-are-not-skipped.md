# A batch without any vector was refused despite `skip_null_vectors`

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `column "vector" is null, but must be a list`.

**Cause.** Arrow gives a column without values the type null, and validation accepted only lists.

**Fix.** Such a column counts as null vectors. Python also treats a missing key and a pandas column of NaN that way.

**Cost.** None.

**Tests.** `vector_column_of_the_type_null_is_skipped` in `crates/vlake/tests/end_to_end/loads.rs`, and
`test_rows_without_vectors_are_skipped` in `python/tests/test_values.py`.
