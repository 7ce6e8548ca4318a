# A MinIO that is back within a second of a power loss can lose a commit (open)

**Found by** a developer (a model), as a limit of [the confirmation of flushes](../../minio-flush-confirmation.md). It has not been seen on a real server.

**Symptom.** On a mock, the power fails between a write and its flush, and the server answers again at once. The write counts as durable, and is lost.

**Cause.** A flush that ends within a second of the write is not followed by a read.

**Fixed for a purge and a backup.** There the loss destroys earlier data: GC deletes the original of a purge's copy, and a lost entry makes the earlier backup unreadable. A read now follows each of their flushes.
That costs one read for each object, and no append waits for it.

**Open for commits and their files, and for index objects,** which a rebuild replaces. A read that begins before the flush has ended proves nothing: the power can fail between the two, and both responses are those of a healthy server.
So a proof needs a read after the flush, or a flush that depends on the object. None of these was timed. The counts are those of the code.

| Option | Verdict |
| --- | --- |
| A read after each flush | Right, and the code above does it. But an append takes 6 round trips in place of 4, and each entry holds the committer for one more. Writes to a distant MinIO [already miss their deadline](../../minio-slow-writes.md), and the last such step [refused 6 of 11 appends](../../minio-durability.md#cost) of a node that is cut off |
| Flush by `UploadPartCopy` from the object, which reads it and writes synchronously in one request | It needs an upload of that key that has started earlier. The committer has none for a forwarded file, so that is a round trip too. For an entry, each competitor and reader aborts the uploads of its key |
| Notice the restart on the connection | A proxy hides it, and so does another server of the deployment |
| Notice it in a header | None names the boot of the server |
| Read in the background, and put the object again | The acknowledgment has left, and another writer can take the entry's number |

The mount option `dirsync` makes the write itself durable.

**Tests.** `confirmed_write_is_repeated_after_an_instant_restart` passes. `entry_is_put_again_after_an_instant_restart` is an expected failure.
