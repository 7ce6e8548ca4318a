# An unreadable object that the head does not need failed every backup

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** Two of MinIO's four drives had lost a data file or an index object. Each backup got 503, also after the file's removal and a rebuild.

**Cause.** Since [an earlier fix](../s3-servers/backup-trusts-miss-on-degraded-minio.md), such a read gives `Unavailable`, and a backup went on only after damage.

**Fix.** The copy starts after the snapshots that need such an object, and `damaged_paths` names it. If the head needs it, the answer stays 503. An unreadable managed
object of the destination is copied again.

**Cost.** If the drives are only offline, the copy lacks those snapshots until the next backup.

**Test.** `unreadable_file_fails_a_backup_only_if_the_head_needs_it`.
