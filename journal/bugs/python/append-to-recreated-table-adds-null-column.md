# An append from an old table object added a null column `vector`

**Found by** an independent tester (a model), as a lead.

**Symptom.** A table was created again with another `vector_column`. The first `append` of dicts from the old object also stored a column with the old name.

**Cause.** Dicts without a vector get a null one, under the name that the object knew. The request then followed the name to the new table.

**Fix.** If no dict has the vector, the client reads the table's status before it converts them.

**Cost.** One request, only for such a write.

**Test.** `test_append_to_a_table_that_was_created_again_adds_no_column` in `python/tests/test_aliases.py`.
