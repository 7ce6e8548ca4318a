# A blob snapshot stopped garbage collection on Azure

**Found by** an independent tester (a model).

**Symptom.** One snapshot of an index object kept all garbage data files, and a purge never ended.

**Cause.** Delete Blob answers 409 for a blob with a snapshot, unless the request includes the snapshots.

**Fix.** Each deletion has `x-ms-delete-snapshots: include`, which a purge needs.

**Cost.** A snapshot is no backup of a blob that vlake deletes.

**Tests.** `deletion_includes_the_snapshots_of_a_blob`.
