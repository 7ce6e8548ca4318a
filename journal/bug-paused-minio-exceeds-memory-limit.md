# A pause of MinIO made a node exceed its memory limit

**Found by** an independent tester of histories (a model). With searches of 40 tables, a node of 256 MiB reached 300 MiB and 7,800 descriptors.

**Cause.** On MinIO, a read of a whole object or of its metadata [continues](key-locks.md) for up to 30 s after its caller has given up. Nothing bounded their number.

**Fix.** At most 256 such reads of a store are in flight. A further one waits, and can be cancelled until it is sent.

**Cost.** That bound also holds on a healthy MinIO. It does not apply to the range reads of searches.

**Test.** `abandoned_reads_of_a_paused_minio_are_bounded`.
