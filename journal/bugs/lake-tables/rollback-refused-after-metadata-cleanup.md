# An Iceberg rollback was refused after a cleanup of metadata files

**Found by** an independent tester (a model).

**Symptom.** With `delete-after-commit`, a rollback and two commits without a snapshot between two syncs gave `stale_metadata`, and the rolled-back rows stayed.

**Cause.** The sequence numbers were equal, and the `metadata-log` no longer reached the synced file.

**Fix.** The binding has a hash of the last entry of the `snapshot-log`. A file with the same last snapshot whose log continues after that entry is a successor. If that entry has expired too, or no commit has changed the current snapshot, the refusal still lasts until the next snapshot.

**Options that were dropped.** The synced snapshot's id in the log is not enough: after a rollback to it, a stale file also has that id followed by later entries.

**Cost.** One optional field of the binding, which a table gets with its next new version.

**Tests.** `test_rollback_is_synced_after_its_metadata_files_are_deleted`.
