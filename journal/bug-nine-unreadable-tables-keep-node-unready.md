# Nine unreadable tables keep a node unready, and stop its indexing (open)

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** The first log entries of nine tables give read errors. A node is not ready after 100 s, and indexes no healthy table. With eight, it does both.

**No regression** of [the fix for one unreadable table](bug-unreadable-table-keeps-node-unready.md), which is incomplete.

**Cause.** Above `MAX_FAILED_NAME_COUNT` errors, `list_known_tables` fails, and `wait_until_warm` has no timeout for that.

**No fix was tried.**

**Test.** `test_table_is_indexed_beside_nine_unreadable_tables` in `python/tests/test_unreadable_tables.py` is an expected failure.
