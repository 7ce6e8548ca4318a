# A table with a read error kept a starting query node unready

**Found by** an independent tester of histories (a model). While one log entry gave an I/O error, `/readyz` failed without end. The other tables
answered their calls.

**Cause.** A query node was ready once it had opened all tables. It skipped a damaged one, but took every other error for a passing fault of the store.
An error for a first entry also ended the listing of the tables, for the indexer too.

**Fix.** The listing for background work goes on after errors for [any number of names](nine-unreadable-tables-keep-node-unready.md). A node stops waiting for a table 45 s after the first failure, [or earlier](unreadable-object-delays-readiness.md), and opens it later.

**Cost.** A node can take over such a table's shards cold, also if its head only takes that long to load.

**The list of tables** got 503 while any log was unreadable. It now reads the store a second time after such an error, which tells it from a passing one and from an outage, and then lists that name, as it does for a damaged log.
The unreadable entry may be a drop, but a script that backs up each listed table must fail for that one, and not skip it.

**Tests.** `query_node_gets_ready_beside_a_table_with_a_read_error` and `read_error_of_one_log_hides_no_table_from_background_work`.
`tables_are_listed_beside_a_table_with_a_read_error` tests the list.
