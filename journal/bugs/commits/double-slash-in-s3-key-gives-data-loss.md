# An S3 key with `//` gave `data_loss` for an intact table

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The sync answered 500, and named a key without the empty segment.

**Cause.** The store removes empty segments, and a missing footer counted as a loss.

**Fix.** If no object of the listed size has the key without the segment, as it has for Hadoop's writers, the sync is refused with the real key. A
missing file of the source is 400.

**Cost.** One HEAD for each such file. The S3 client cannot address such keys, so they stay unsupported.

**Tests.** `test_key_with_an_empty_segment_on_minio_is_refused_by_its_name` in `python/tests/test_sync_iceberg.py`.
