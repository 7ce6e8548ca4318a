# A backup took an unreadable object of a degraded MinIO for absent

**Found by** the developer of [the same fix for the log](repeated-drop-commits-again-on-degraded-minio.md) as a lead, and shown on six drives by a developer of backups (both models).

**Symptom.** Two drives had missed an object, and two others were offline. A backup that had lost its last entry then opened at the snapshot before it. A backup
overwrote another file at the path of a registered one. The backup of an intact table got `data_loss`.

**Cause.** MinIO says `NoSuchKey` for such an object. The reads of the backup record, and the lookups before each copy, trusted that.

**Fix.** A listing confirms each miss of the record, of its placeholder, of its last entry, of a registered file in the destination and of an object of the table. A listed but
unreadable object gives 503.

**Not changed.** A false miss of a managed object in the destination only repeats its copy. One of an eviction record counts as "not evicted", so a purge only waits.

**Cost.** On MinIO, one more listing when a node searches for a table's head, and six more requests for each registered file that a backup copies to it.

**Regressions.** [A backup wrote partial files](../backup/backup-writes-partial-foreign-file.md), and [an unneeded object failed it](../backup/unneeded-object-blocks-backup.md).

**Test.** `minio_objects_whose_drives_are_offline_do_not_count_as_absent_in_a_backup`.
