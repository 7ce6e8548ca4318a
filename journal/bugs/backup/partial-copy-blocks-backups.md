# A partial copy of a registered file blocked later backups

**Found by** an independent tester of the storage fixes (a model). A regression of [the protection of unreadable files](backup-writes-partial-foreign-file.md),
which stays because that bug destroyed foreign files.

**Symptom.** A crash of MinIO during a backup left the copy of a registered file on two of four drives. Later backups to that location got 503, each naming one file.

**Cause.** A backup refused every unreadable file at a registered path, since it could neither compare it nor save it as `PATH.replaced-RANDOM`.

**Fix.** MinIO still lists such a file with its ETag. A backup's copy is always a multipart upload there, so its ETag follows from the content. The backup computes it from
the table's file. If it equals the listed one, the file counts as absent and is copied again. That needs no stored record, and also covers an interrupted first copy.

**Cost.** The table's file is read up to twice more. An unreadable file of the owner that has the same content and was uploaded in the same parts is replaced too, and loses
its metadata and tags. An encrypted object has another ETag, so the backup still refuses it. The listing is trusted to have the file's newest version.

| Rejected | Reason |
| --- | --- |
| Replace it if `copied_files` contains it | That proves only that the path once had the right content. The owner may have replaced it since. It also lacks an interrupted first copy, which is what a crash leaves. |
| Also require the same size, and a time before the backup's record | The owner may have replaced it during that backup. And a backup accepts the owner's identical file, which would lose its metadata and tags. |

**Tests.** `minio_unreadable_file_is_replaced_by_a_backup_only_if_it_is_its_copy` replaces an expected failure on a memory store, which has no ETags. With six files on two of
four drives, three backups of d565877 failed, and the first one with the fix restored all six.
