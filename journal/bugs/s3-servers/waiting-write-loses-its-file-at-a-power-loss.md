# A write that waited through a power loss of MinIO lost its file

**Found by** an independent tester (a model), within an hour of the change that caused it. No release had it.

**Symptom.** The last part of a load waited for its predecessor while MinIO lost power. The node kept running and acknowledged the part, and `get` then gave `data_loss`, in 3 of 3 runs.

**Cause.** [The shorter chain of writes](../../minio-slow-writes.md) left the sync of a small file to the committer. A write can wait without a limit before it reaches the committer, and a sync also succeeds if its object is gone.

**Fix.** Only a write with a deadline, and with nothing to wait for, leaves its objects unsynced. That also covers side objects.

**Rejected.** A lookup of each object after its sync: GC may have deleted it, and that write must be staged again, not fail with its whole batch.

**Cost.** One more write in sequence on MinIO, for the parts of loads, deferred writes and background commits with a side object.

**Test.** `file_of_a_write_is_durable_before_the_write_waits`.

The tester also lost files with a committer from before that change, which syncs nothing for other nodes. No released node can commit beside these, because its format is older.
