# `verify` on a query node committed to a backup of 081f52b

**Found by** an independent tester of operations (a model).

**Symptom.** A backup of 081f52b lacked an index object, an id run or a checkpoint root. `verify` on a node with `--roles query` committed a repair to it, and every later backup to that location was refused.

**Cause.** These three repairs recognized a copy only by its backup record, which earlier releases do not write.

**Fix.** They follow the rule of the repairs that searches request: without an index node, nothing is committed to a head of an earlier release.

**Cost.** On a live table of an earlier release, `verify` only names such damage until the table has an index node or a write.

**Test.** `verify_on_a_query_node_commits_nothing_to_a_table_of_an_earlier_release` in `vlake-node`.
