# A column had no type after all files of a source were rewritten

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The files of a source disagreed on the precision of a decimal column for one version. After all were rewritten with one type, `column_types`
still omitted the column, so Python returned `'1.50'`.

**Cause.** A sync that replaces all files replaced a column's recorded type only if that was a known type, and never if the files had disagreed.

**Fix.** It replaces the recorded type in that case too. A table that has synced the rewrite already gets the type with the next one.

**Test.** `test_rewrite_of_files_with_different_types_gives_a_column_its_type` in `python/tests/test_sync_delta.py`.
