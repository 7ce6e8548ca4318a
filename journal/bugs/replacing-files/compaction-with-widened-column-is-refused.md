# A compaction that widened a column got 400

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** After an upsert that kept a row's vector, a compaction that turned `1` into `1.0` was refused as a changed copy.

**Cause.** Rows were compared by the JSON text of a search, which depends on the type.

**Fix.** They are compared by a canonical text: one for each number, whatever its type, instants in UTC, and struct fields by name and
without nulls.

**Cost.** None measured. A copy that changes the kind of a value, such as DuckDB's integer for a duration, still counts as changed.
The integer has no unit, so 1000 may be the copy of a live `1 s` or of a deleted `1000 s`. Matching it would be a guess that can return a deleted row.

**Tests.** `test_compaction_with_the_union_of_two_schemas_keeps_the_upserted_row`, cases `integer`, `float32`, `decimal` and `struct`.
`test_compaction_that_stores_a_duration_as_an_integer_is_accepted` is an expected failure.
