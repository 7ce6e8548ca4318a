# A table with a read error blocked the purges of all tables

**Found by** the developer of [the fix for an unready node](../maintenance/unreadable-table-keeps-node-unready.md) (a model).

**Symptom.** While the first log entry of one table gave an I/O error and a standalone node ran, the purge of a healthy table stayed in the phase `caches`.

**Cause.** A node's round of evictions ended at the first table that it could not open, so its record named no purge.

**Fix.** The round skips that table. Only its own purges wait.

**Cost.** None.

**Test.** `test_standalone_node_confirms_a_purge_beside_an_unreadable_table` in `python/tests/test_unreadable_tables.py`.
