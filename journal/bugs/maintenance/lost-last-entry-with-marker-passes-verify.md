# The loss of the newest log entry passed `verify` and backups, although it had a marker

**Found by** an independent tester of operations (a model).

**Symptom.** The newest entry, a delete, was lost after its marker had been written, and a node started. Writes got 503, but a search returned the deleted row, `verify`
reported nothing, and a backup succeeded. That copy has no markers, so it had no trace of the loss.

**Cause.** Only a node's first commit looked for a marker after the head.

**Fix.** `verify` reports such a marker, and a backup fails with `data_loss`. Both name the remedy that a write names.

**Cost.** One listing of the markers for each `verify` and each backup.

**Later fix.** Reads still answered from the last entry that existed. Now the [opening of a table](../../activation.md) runs the same check, beside the search for the head.

**Tests.** `lost_last_entry_with_a_marker_fails_verify_and_backups` and `lost_last_entry_with_a_marker_gives_no_stale_answer` in `vlake-node`.
