# A table that a new node created during a rolling upgrade gave 500 on the old nodes

- **Found by** an independent tester (a model).
- **Symptom.** Beside a running node of c75ed3f, a new node created a table and took appends. The old node answered each call on it with 500.
- **Cause.** Only the upgrade of an existing table waited for old nodes.
- **Fix.** Every creation waits for them too, and gets 503 like other writes. That includes the name of a dropped table, and the log of the aliases.
- **Cost.** One listing of `_cluster` for each creation and drop, beside the read of the head, and one read for each standalone node.
- **Test.** `no_table_is_upgraded_or_created_until_the_last_node_of_version_4_has_stopped`.
