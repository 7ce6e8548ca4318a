# A query node's calibration ended the searches of older nodes, and blocked backups

**Found by** an independent tester of upgrades, purges and backups (a model).

**Symptom.** Five minutes into a rolling upgrade, an idle new query node committed in format version 3, and the old nodes answered 500. On a
backup, the same commit made every later backup to that location fail.

**Cause.** A query node measures an index again if rows have changed or another release has measured it, and always committed the result.

**Fix.** Without an index node, a query node skips the periodic calibration while a backup or an earlier release has written the head. A
calibration that the recall monitor starts commits there only if searches then scan more. Searches and lookups request no repair there.

**Cost.** Such a table keeps its old measurement until it has a commit or an index node. A recall that is really low still causes a commit,
because a right answer comes first.

**Tests.** `query_node_commits_nothing_to_a_table_of_an_earlier_release` and `query_node_on_a_backup_does_not_block_the_next_backup` in `vlake-node`.
