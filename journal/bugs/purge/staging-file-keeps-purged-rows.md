# The staging file of a crashed node outlasted a purge

**Found by** a review of the documented limits (a model).

**Symptom.** On a directory store, `_staging/` kept the partial upload of a killed node for an hour, also after a purge of its rows.

**Cause.** Only a staging file's age told that it was abandoned.

**Fix.** Writers lock those files, so the [last sweep](../../purge-completion.md) removes the unlocked ones, as a backup does in its destination.

**Test.** `purge_removes_the_staging_file_of_a_crashed_node`.
