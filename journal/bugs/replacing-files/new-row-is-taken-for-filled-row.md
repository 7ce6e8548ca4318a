# A replacement that kept a skipped row hid a new row with its deleted id

**Found by** an independent tester of histories (a model).

**Symptom.** The id of a skipped row was deleted. A replacement kept that row, and added one with its id and a vector. It got 200, and the id had no row.

**Regression** of the first [fix for filled null vectors](filled-null-vector-returns-deleted-id.md). 081f52b passes.

**Cause.** The writer took the only added row of that id for the filled one. It never read the skipped rows of the added files.

**Fix.** It reads them. A row is a filled one only if the added files have fewer skipped rows with its id than the removed ones.

**Test.** `test_new_row_beside_a_kept_skipped_row_is_not_a_filled_one` in `python/tests/test_row_matching.py`.
