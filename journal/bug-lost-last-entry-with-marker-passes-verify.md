# The loss of the newest log entry passed `verify` and backups, although it had a marker (partly open)

**Found by** an independent tester of operations (a model).

**Symptom.** The newest entry, a delete, was lost after its marker had been written, and a node started. Writes got 503, but a search returned the deleted row, `verify`
reported nothing, and a backup succeeded. That copy has no markers, so it had no trace of the loss.

**Cause.** Only a node's first commit looked for a marker after the head.

**Fix.** `verify` reports such a marker, and a backup fails with `data_loss`. Both name the remedy that a write names.

**Cost.** One listing of the markers for each `verify` and each backup.

**Still open.** Reads answer from the last entry that exists. The same check at the opening of a table would add a listing to each cold start, and would refuse reads of a
table that is being copied into the store. It was not tried, for lack of time.

**Tests.** `lost_last_entry_with_a_marker_fails_verify_and_backups` in `vlake-node`. `lost_last_entry_with_a_marker_gives_no_stale_answer` is expected to fail.
