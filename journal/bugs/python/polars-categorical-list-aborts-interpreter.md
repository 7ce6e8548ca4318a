# A Polars list of categories aborted the interpreter

**Found by** an independent tester of the client fixes (a model).

**Symptom.** With Polars 1.31, an append of a `List(Categorical)` column ended the Python process.

**Cause.** Polars panics in the stream export of such a frame.

**Fix.** Each column is exported by `Series.to_arrow`.

**Cost.** None measured.

**Test.** `test_slice_of_a_nested_polars_column_keeps_its_values[categories]` in `python/tests/test_table.py`, which CI also runs with Polars 1.31.
