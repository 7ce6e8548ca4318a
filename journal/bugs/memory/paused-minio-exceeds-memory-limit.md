# A pause of MinIO made a node exceed its memory limit

**Found by** an independent tester of histories (a model). With searches of 40 tables, a node of 256 MiB reached 300 MiB and 7,800 descriptors.

**Cause.** On MinIO, a read of a whole object or of its metadata [continues](../../key-locks.md) for up to 30 s after its caller has given up. Nothing bounded their number.

**Fix.** At most 1,024 such reads of a store have a caller or are under 1 s old. A further one waits, and can be cancelled until it is sent.
Of the others, 256 continue and the rest are cancelled. The first fix had one bound for both. An independent tester of it (a model) found that abandoned reads
then blocked all searches for 20 s after a stall had ended.

**Cost.** A cancelled read can leave a lock, which blocks the writes of its key for a minute. The first bound also holds on a healthy MinIO. It does not apply to the range reads of searches.

**Descriptors.** Since [probes back off](../s3-servers/searches-fail-after-minio-stall.md), the same pause of 30 s takes about 1,200. A node raises its soft limit to the hard one at its start.
With a hard limit of 1,024, it reached that limit during the pause, kept running and recovered. With either limit, the first append succeeded 13 to 14 s after the pause, on overloaded cores.

**Test.** `abandoned_reads_of_a_paused_minio_are_bounded`.
