# A killed node blocked its table on MinIO

**Found by** an independent tester of the write path (a model). After a SIGKILL during a commit, every write got 503 for good.

**Cause.** The cancelled completion left the entry on two of four drives. A GET stops at two absent drives and says `NoSuchKey`. The
condition of a put counts the other two and says 412. MinIO heals only an object that more than half of the drives have.

**Fix.** `Store::get`, the read of an object that should exist, repairs that state. A listing gives the ETag, and a copy to another key
gives the content, because both count as the condition does. The same content is then written with `If-Match`. It is a plain put if the
object was a multipart upload and the reverse, which changes the ETag, so that a second repair cannot touch the result. A committer
calls `get` when its put is rejected and the entry is absent. The cluster's secret and the markers of a build are read with `get` anyway.
A table that an earlier release left in this state recovers with its next write.

| Rejected | Reason |
| --- | --- |
| Plain conditional puts, as in 0.1.0 | A writer that is cut off would hold the lock again. By MinIO's source the window is only narrower, and a GET of a half-written small object succeeds or not by the order in which the drives answer. |
| Replace the entry by the next writer's | A node may have read it while one of the other two drives was offline. |

**Cost.** A `get` that misses on MinIO also sends a listing. The killed node's write takes effect at the repair, before any later write.

**Test.** `minio_entry_on_half_of_the_drives_is_repaired_by_the_next_writers`.
