# A table with a read error keeps a starting query node unready (open)

**Found by** an independent tester of histories (a model). While one log entry gives an I/O error, `/readyz` fails and the list of tables gets 503. The other tables
answer their calls.

**Cause.** A query node is ready once it has opened all tables. It skips a damaged one, but takes every other error for a passing fault of the store.

**No fix was tried.** A node that skipped such a table after some time would take over its shards cold, also when only that node's requests fail.

**Test.** `query_node_gets_ready_beside_a_table_with_a_read_error`, which is expected to fail.
