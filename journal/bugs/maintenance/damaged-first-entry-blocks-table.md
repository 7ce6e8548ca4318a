# A damaged first log entry failed every call, long after a checkpoint

**Found by** an independent tester of operations (a model).

**Symptom.** One bit of log entry 1 flipped. A node that started then answered `data_loss` to searches, the status and backups. They succeeded if the entry was deleted or empty.

**Cause.** A node's first probe reads entry 1, and tolerated only an empty one.

**Fix.** If entry 2 exists, any damaged entry 1 counts as a lost one. `verify` and backups still name it.

**Cost.** Their messages call that entry missing.

**Limit.** [A drop still needs the entry](damaged-first-entry-blocks-drop.md).

**Test.** `damaged_first_entry_does_not_keep_a_node_from_opening_the_table` in `vlake-node`.
