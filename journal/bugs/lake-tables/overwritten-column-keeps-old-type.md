# A column kept its old type after the source was overwritten

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A Delta overwrite turned a string column into dates, and Python still got strings.

**Cause.** The summary of a table's columns also has the types of removed files, so the files seemed to disagree.

**Fix.** A sync that replaces all files also replaces the summary of each such column that is no attribute.

**Cost.** None.

**Second fix.** If the old files left over several syncs, the column stayed without a type. A column whose files disagree now has the type of the source's schema. Those types are a line of
their own in the fingerprint, so that only a read of such a column parses them.

**Test.** `test_overwrite_gives_a_column_its_new_type` and `test_column_gets_its_new_type_if_the_old_files_leave_over_several_syncs` in `python/tests/test_sync_delta.py`.
