# A column kept its old type after the source was overwritten

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A Delta overwrite turned a string column into dates, and Python still got strings.

**Cause.** The summary of a table's columns also has the types of removed files, so the files seemed to disagree.

**Fix.** A sync that replaces all files also replaces the summary of each such column that is no attribute.

**Cost.** None.

**Limit.** If the old files leave over several syncs, the column stays without a type, and Python gets its JSON values.

**Test.** `test_overwrite_gives_a_column_its_new_type` in `python/tests/test_sync_delta.py`.
