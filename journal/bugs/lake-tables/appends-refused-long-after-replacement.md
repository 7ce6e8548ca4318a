# After one replacement, an Iceberg table that fell behind a cleanup never synced again

**Found by** an independent tester (a model).

**Symptom.** Once the source had expired the synced snapshot and deleted its metadata file, every sync got `stale_metadata`.

**Cause.** Sequence numbers did not count while any commit was abandoned, and no sync empties that list.

**Fix.** A replacement records the highest sequence number of the abandoned commits, which it reads anyway. A version without a known ancestor is accepted above that number and the synced one. A known abandoned ancestor still refuses it.

**Cost.** One optional field of the binding. A table whose source was replaced by an earlier release, or whose node may not list the metadata files, keeps the old rule until a replacement records the number.

**Tests.** `test_sync_catches_up_with_a_cleaned_source_after_a_replacement`.
