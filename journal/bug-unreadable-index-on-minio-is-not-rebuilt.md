# An index object that half of MinIO's drives have lost is not rebuilt (open)

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** Two of four online drives lose the `.base` objects, and the nodes restart. Searches still get 503 after 90 s. `verify` gets 503 instead of listing
the problems.

**Regression** of [the fix for a degraded MinIO](bug-repeated-drop-commits-again-on-degraded-minio.md), before which the table recovered in 5 s.

**Cause.** `S3Store::get_range` gives `Unavailable` for a listed but unreadable object, and `report_index_error` acts only on damage.

**No fix was tried.** An index is derived, so a persistent error could request a rebuild.

**No test.** The case needs access to MinIO's drives, which the Python suite lacks.
