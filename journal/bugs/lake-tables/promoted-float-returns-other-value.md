# An Iceberg `float` that was promoted to `double` returned another value

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** Once the table had files of both types, an old row returned 0.1, and the source 0.10000000149011612. Attributes returned the right value.

**Cause.** A float32 had its shortest digits, which are exact only if `column_types` makes the client round them to 32 bits.

**Fix.** A stored float32 has the digits of the equal float64 if the files disagree on its column's type, also within a struct.

**Cost.** Longer numbers in such columns.

**Not changed.** An attribute that was inferred as `float32` keeps that type after the promotion. So `score = 0.1` matches that row and `score > 0.1` does not, as
[documented](../../../docs/filters.md#types) for the type. Declare it as `float64` to compare as the source does. The values of partition columns were not checked.

**Test.** `test_promoted_iceberg_float_keeps_its_value` in `python/tests/test_sync_structs.py`.
