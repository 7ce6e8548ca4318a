# A killed MinIO server blocks the writes to a table that was searched through it (open)

**Found by** an independent tester of histories (a model). After the SIGKILL or SIGTERM of one of four servers during searches, writes to that table got 503 for one
to two minutes. Nothing is lost.

**Cause.** A probe holds a read lock on the key of the next log entry. The other servers keep the locks of a killed one until they expire.

**No fix.** The next commit must write that key. A probe [needs a read](minio-without-read-quorum-returns-deleted-row.md), because a listing, which takes no lock,
can come from one stale drive.

**Test.** `table_takes_commits_after_a_server_is_killed_during_a_probe`, on a mock of MinIO, is expected to fail.
