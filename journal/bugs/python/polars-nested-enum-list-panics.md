# A nested Polars list of enums raised `PanicException`

**Found by** an independent tester of the client fixes (a model), as a lead.

**Symptom.** With Polars 1.31, an append of a `List(List(Enum))` column, or of a struct with a `List(Enum)` field, raised `PanicException`. Nothing was stored.

**Cause.** `Series.to_arrow` of that version drops the enum's metadata from the inner list, and then finds that the types differ.

**Fix.** After that panic, the client casts the column's enums to strings and exports it again. Columns that Polars can export keep their types.

**Cost.** Polars still prints its panic to stderr.

**Test.** `test_polars_list_of_enums_may_be_nested` in `python/tests/test_table.py`, which CI also runs with Polars 1.31.
