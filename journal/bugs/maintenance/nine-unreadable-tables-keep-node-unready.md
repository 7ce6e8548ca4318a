# Nine unreadable tables keep a node unready, and stop its indexing

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** The first log entries of nine tables give read errors. A node is not ready after 100 s, and indexes no healthy table. With eight, it does both.

**No regression** of [the fix for one unreadable table](unreadable-table-keeps-node-unready.md), which is incomplete.

**Cause.** Above `MAX_FAILED_NAME_COUNT` errors, `list_known_tables` failed, and `wait_until_warm` has no timeout for that.

**Fix.** The limit is gone. A failure of the whole store already fails the listing of its directories.

**Cost.** If that listing works and all reads fail, a node tries every table in each round, and stops waiting for them after 45 s.

**Test.** `test_table_is_indexed_beside_nine_unreadable_tables` in `python/tests/test_unreadable_tables.py`.
