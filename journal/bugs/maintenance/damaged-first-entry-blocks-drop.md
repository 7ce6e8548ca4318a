# A table whose first log entry is damaged or lost cannot be dropped (open)

**Found by** an independent tester of the storage fixes (a model). 081f52b and f488cb4 have it too.

**Symptom.** After a checkpoint, a bit of log entry 1 flips. Searches, writes and backups work, but a drop gets 500 `data_loss`. So does a creation under that name, in place of 409.

**Cause.** `write_missing_pointers` reads the idempotency key of the creation from that entry.

**Why it is open.** No fix was tried. A drop that skips the entry may leave the key without a pointer, and a late repeat of the creation would then create the table again.
Restore the entry from a backup.

**Test.** `table_with_a_damaged_first_entry_can_be_dropped` in `vlake-node` is an expected failure.
