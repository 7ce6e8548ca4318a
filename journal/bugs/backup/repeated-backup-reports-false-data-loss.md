# The repeat of an interrupted backup to MinIO reported a data loss

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** MinIO and the node were killed when two of four drives had the backup's placeholder. The repeat got `data_loss` for an intact table, and a second one succeeded.

**Cause.** Only listings showed the placeholder, so the repeat took the entry for lost and put it again. The rejection of that put repaired the placeholder,
which then differed from the real entry.

**Fix.** A placeholder in that position is a conflict. The backup starts another round, which completes the earlier import.

**Test.** `backup_completes_an_import_whose_placeholder_was_stored_in_part` in `vlake-node`.
