# An index object that half of MinIO's drives have lost is not rebuilt

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** Two of four online drives lose the `.base` objects, and the nodes restart. Searches still get 503 after 90 s. `verify` gets 503 instead of listing
the problems.

**Regression** of [the fix for a degraded MinIO](repeated-drop-commits-again-on-degraded-minio.md), before which the table recovered in 5 s.

**Cause.** `S3Store::get_range` gives `Unavailable` for a listed but unreadable object, and `report_index_error` acts only on damage.

**Fix.** That error is now recognizable. Each reader that requests the rebuild of a damaged base run, delta or id run also does so for an unreadable one,
and `verify` lists it. Data files and catalog objects still do not count as lost.

**Cost.** An object whose drives are only offline can cause a needless rebuild, as it did before the regression.

**Test.** `unreadable_index_objects_are_rebuilt_after_a_read_or_verify`. On MinIO, the tester's script recovered in 7 s.
