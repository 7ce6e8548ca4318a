# A drop with `Vlake-Table-Uuid` dropped a later table of that name

**Found by** an independent tester (a model).

**Symptom.** A drop with the old table's uuid waited on a paused node while the table was dropped and created again. It then dropped the new table. On a standalone node, a sync, `gc`, `verify` and `activate` reached the new table too.

**Cause.** A write accepts the cached head, and leaves the check to its commit. A drop commits by another path, a sync commits in a task that is not bound, and the other calls need no commit.

**Fix.** A drop checks the head that its entry follows. A sync checks the fresh head to which its task then keeps. The other three calls check a fresh head first.

**Test.** `drop_and_maintenance_with_a_uuid_reach_no_later_table_on_a_node_with_an_old_head`.

**Cost.** One more read of the head for those three calls.
