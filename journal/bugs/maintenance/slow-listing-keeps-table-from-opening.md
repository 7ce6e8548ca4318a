# Slow listings kept a table from opening on MinIO

**Found by** an independent tester of the store's fixes (a model). With listings of 2.2 s, a new node answered every search with 503.

**Cause.** A regression of [the confirmed misses of backups](../s3-servers/backup-trusts-miss-on-degraded-minio.md). The miss of the backup record, which most tables
lack, takes a listing, but had the 2 s of one request.

**Fix.** On MinIO, the confirmed reads of the record and of the placeholder have the 30 s of an operation, as those of listed entries had.

**Cost.** Opening a table still waits for that listing.

**Test.** `table_opens_if_the_miss_of_its_backup_record_exceeds_the_request_timeout`.
