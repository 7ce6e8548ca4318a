# A table whose first log entry was damaged or lost could not be dropped

**Found by** an independent tester of the storage fixes (a model). 081f52b and f488cb4 have it too.

**Symptom.** After a checkpoint, a bit of log entry 1 flipped. Searches, writes and backups worked, but a drop got 500 `data_loss`. So did a creation under that name, in place of 409.

**Cause.** `write_missing_pointers` read the idempotency key of the creation from that entry.

**Fix.** The state has that key, so a drop writes its pointer without the entry. A late repeat of the creation finds the pointer, and fails on the damaged entry in place of creating the table again.

**Limit.** The checkpoints of earlier releases lack the key. Such a table is dropped without the pointer, so a repeat of its creation after the drop creates an empty table.

**Cost.** 16 bytes in each checkpoint root.

**Test.** `table_with_a_damaged_first_entry_can_be_dropped` in `vlake-node`.
