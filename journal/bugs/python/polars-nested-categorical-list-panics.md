# A nested Polars list of categoricals raised `PanicException`

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** With Polars 1.31, an append of a `List(Categorical)` in a struct or in a list raised `PanicException`. Nothing was stored.

**Cause.** The [cast after that panic](polars-nested-enum-list-panics.md) covered only enums.

**Fix.** It casts categoricals to strings too.

**Test.** `test_polars_list_of_enums_may_be_nested` in `python/tests/test_table.py`, which CI also runs with Polars 1.31.
