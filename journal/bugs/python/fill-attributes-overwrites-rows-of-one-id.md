# `fill_attributes` overwrote the metadata of other rows with the same id

**Found by** an independent tester (a model).

**Symptom.** Two appended chunks shared an id. After the call, both had the metadata of one.

**Cause.** It scanned rows, but an update by id changes all rows of that id.

**Fix.** It gets all rows of each id. If they agree in the key, it sets the column, and it rewrites the JSON only if that agrees too. Otherwise it skips the id, and raises after the other ids.

**Rejected.** An upsert of all rows of the id, because a row that is read and written again does not keep the types of its other columns. A filter cannot select one row of an id.

**Test.** `test_fill_attributes_keeps_the_metadata_of_rows_with_one_id` in `python/tests/test_langchain.py`.

**Cost.** One `get` for each 1,000 ids.
