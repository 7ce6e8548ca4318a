# A restored backup of 0.1.0 refused writes after every start

**Found by** an independent tester of upgrades, purges and backups (a model).

**Symptom.** The copy had data files after the end of its log. Appends got 503 for 60 s, and again after each restart.

**Cause.** Such a table looks like a [copy in progress](table-copy-into-running-store-is-damaged.md). The end of the wait was only in one
node's memory, and that node's commits restarted the wait of the others.

**Fix.** The node that ends the wait stores `data/orphan-record`, with the head and the last snapshot that an object names. A node reads it before
it refuses a commit. Deleting the objects would end the wait too, but would damage a copy that has only paused.
A repeated `vlake backup` writes the record before its objects, so its copy takes writes at once after an interruption.

**Cost.** The first write to any other such copy still waits for 60 s. A later partial copy of this table is recognized only by an object after that last snapshot.

**Tests.** `restored_table_with_objects_above_its_head_waits_only_once` and `purge_of_a_restored_table_erases_the_objects_above_its_head` in `vlake-node`.
