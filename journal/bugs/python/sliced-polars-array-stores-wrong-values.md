# A slice of a nested Polars column was stored with other rows' values

**Found by** an independent tester of the client fixes (a model).

**Symptom.** With Polars 1.x, the slice `[[c,d],[e,f],None]` of an `Array(String)` column was stored as `[[e,f],[None,None],None]`.
Slices of struct and vector columns with nulls were refused.

**Cause.** Those versions export sliced children and an offset as well. Older PyArrow's validation accepts that array.

**Fix.** With Polars 1.x, a nested column is copied before its export. Versions 1.10, 1.20, 1.31 and 1.36 export the copy correctly, and 2.2 needs none.
A second tester found that the first fix refused a slice of one row, which `gather` does not copy. That row is now gathered twice.

**Cost.** With Polars 1.x, the client holds one more copy of the nested columns, the vectors among them.

**Tests.** `test_slice_of_a_nested_polars_column_keeps_its_values[array]` and `test_slice_of_one_polars_row_keeps_its_null_elements` in `python/tests/test_table.py`, which CI also runs with Polars 1.31.
