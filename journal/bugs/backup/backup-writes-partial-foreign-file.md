# A backup wrote to a foreign file that half of MinIO's drives hold

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** Two of four drives held a file at the path of a registered one. In 80 trials, the backup overwrote it 9 times, and stripped its metadata 59 times. With a file
of 307 MiB, a node with a limit of 256 MiB used over 1 GiB. The last two were regressions of [an earlier fix](../s3-servers/backup-trusts-miss-on-degraded-minio.md).

**Cause.** MinIO answers each read of such a file at random with its content or `NoSuchKey`. The backup confirmed the first miss with a read that repairs the whole object,
and trusted the later misses.

**Fix.** A read of one byte confirms the miss. A file that the destination lists never counts as absent, so the backup leaves it alone, and gets 503 if the head needs that path.

**Cost.** An unreadable file may be the backup's own copy. Unless [its ETag proves that](partial-copy-blocks-backups.md), the operator must delete it, as the error says.

**Test.** `minio_foreign_file_on_half_of_the_drives_is_not_written_by_a_backup`.
