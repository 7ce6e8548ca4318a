# A partial copy of a registered file blocks later backups (open)

**Found by** an independent tester of the storage fixes (a model). A regression of [the protection of unreadable files](bug-backup-writes-partial-foreign-file.md),
which stays because that bug destroyed foreign files.

**Symptom.** A crash of MinIO during a backup left the copy of a registered file on two of four drives. Later backups to that location got 503, each naming one file.
Once those files are deleted through S3, the next backup copies them and succeeds.

**Cause.** A backup refuses every unreadable file at a registered path, since it can neither compare it nor save it as `PATH.replaced-RANDOM`.

**Not fixed.** Nothing that is stored proves who wrote the file that is there now. A fix needs a record of each copy's entity tag, which is a new stored format.

| Rejected | Reason |
| --- | --- |
| Replace it if `copied_files` contains it | That proves only that the path once had the right content. The owner may have replaced it since. It also lacks an interrupted first copy, which is what a crash leaves. |
| Also require the same size, and a time before the backup's record | The owner may have replaced it during that backup. And a backup accepts the owner's identical file, which would lose its metadata and tags. |

**Tests.** `repeated_backup_replaces_its_unreadable_copy_of_a_registered_file` is expected to fail.
`unreadable_foreign_file_that_has_replaced_the_copy_of_a_file_is_never_lost` has the same record with a foreign file, and a fix must pass both.
