# A repeated drop destroyed the next table while MinIO was degraded

**Found by** an independent tester of histories as a lead, and shown on three servers by a tester of the catalog's fixes (both models).

**Symptom.** In a rolling restart, the repeat of a keyed drop dropped the next table of that name, and the repeat of a dropped table's write committed to the new one.
A new table got 404. An intact data file was reported absent, which a replacement takes for a lost file. A node whose head entry was left on half of the drives answered `data_loss`.

**Cause.** MinIO [says `NoSuchKey`](rolling-restart-of-minio-loses-acknowledged-writes.md) for an object whose drives are offline. Only probes checked that
with a listing. They reported it as damage, and many callers go on without a damaged object.

**Fix.** A listing now confirms each miss of a range read, of a log entry that should exist, of a table's first entry, of a key pointer and of a backup's bundle.
A listed but unreadable object gives 503. A range read repairs nothing, so no registered file is written.

**Cost.** On MinIO, one listing for each such miss. A name without a table takes two more requests. An object that stays listed and unreadable counts as lost only after it is deleted.

**Limits.** A lookup of metadata still trusts a miss. So `verify` can report such an object as missing, and its registration gets 400.
[Backups confirm their misses](backup-trusts-miss-on-degraded-minio.md).

**Regression, since fixed.** [An unreadable index object was not rebuilt](unreadable-index-on-minio-is-not-rebuilt.md).

**Tests.** `minio_objects_whose_drives_are_offline_count_neither_as_absent_nor_as_lost` and `minio_head_entry_on_half_of_the_drives_is_repaired_by_a_node_that_has_read_it`.
