# An update rounded a float if its rows were in files with different columns

**Found by** an independent tester (a model).

**Symptom.** One call set a `float32` column to 2.7 and 3.3333333333333335. The first then read as 2.700000047683716, and `rating = 2.7` missed it.

**Cause.** Each new file selected its own type. A float32 [holds 2.7](python-float-widens-float32-column.md) only while a read prints its shortest digits, and the other file made the column `float64`.
Rows that set different columns, the batches of a large update, and a new column with `float32` in `column_types` had the same fault.

**Fix.** The check of the request, which sees all its values, records each column with a narrow float whose type does not hold one of them. In all files of that update, such a float then holds only the numbers that it equals.

**Rejected.** Selecting the type for each batch, or for each set of columns: an update has several of both, and stages further rows after a conflict.

**Cost.** The values of columns with a narrow float are converted once more. At first, [the value of a skipped id counted too](skipped-id-widens-float32-column.md).

**Test.** `test_update_that_widens_a_column_rounds_no_value_in_another_file` in `python/tests/test_value_round_trips.py`.
