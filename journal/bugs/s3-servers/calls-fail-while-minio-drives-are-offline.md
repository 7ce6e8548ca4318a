# Calls fail while too few of an object's drives are online (open)

**Found by** an independent tester (a model).

**Symptom.** A MinIO server has just restarted, or stops before another one is healed. Calls can get 503 or `data_loss`, a new table 404, and `verify` can report objects as missing.

**Cause.** MinIO answers `NoSuchKey` for such an object. [A listing confirms a miss](repeated-drop-commits-again-on-degraded-minio.md) for reads, but not for a lookup of metadata.

**Why it is open.** No answer is possible without the object: going on without it [lost writes](rolling-restart-of-minio-loses-acknowledged-writes.md). Only the kind of the error could improve.

**Test.** No expected failure, because the right result is an error. `minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced` checks that it is one.
