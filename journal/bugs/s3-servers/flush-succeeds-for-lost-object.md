# A flush succeeded for an object that MinIO's power loss had removed

**Found by** an independent tester of the operator's tools (a model), with a proxy that cuts the power after a chosen response.

**Symptom.** MinIO lost power between a write and its flush, and the node outlived that.

- A purge committed its lost copy, and GC deleted the original with 4,999 live rows.
- A rebuild published a generation without its base run, and about a quarter of the searches in the next 40 s got `data_loss`.
- A backup exited with 0 although its destination had lost a log entry. The earlier backup was then unreadable too.

**Cause.** The flush is the start of an upload of the same key, which does not depend on the object. A waiting proxy, or the repeats of the background class, carried it over the outage.

**Fix.** A flush counts only if it ends within a second of a time at which the object existed, or if a read then finds it. A lost write is repeated or fails. [The decision](../../minio-flush-confirmation.md) has the options.

**Cost.** One read beside the flush of a forwarded write's files, or after a write of over 0.5 s. A read follows only a flush that is late. On MinIO, `activate` starts 64 more uploads.

**Tests.** `minio_outages/power_losses.rs`, on a mock. The tester's three scripts pass on a real MinIO on XFS, one run each. The further sync of `activate` has no test.
