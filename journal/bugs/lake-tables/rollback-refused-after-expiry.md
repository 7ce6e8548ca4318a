# An Iceberg rollback is refused after an expiry and a cleanup of metadata files (open)

**Found by** an independent tester (a model).

**Symptom.** A table of format version 2 keeps one earlier metadata file. It is rolled back, the synced snapshot expires, and two commits set properties. The sync gets `stale_metadata`, and the rolled-back rows stay.

**Cause.** `find_ancestors` needs the synced snapshot and its entry in `snapshot-log` ([the earlier fix](rollback-refused-after-metadata-cleanup.md)), and the expiry removes both.

**Not fixed.** No fix was attempted. The sequence numbers are equal, and the remaining files may not prove the order.

**Test.** `test_rollback_is_synced_after_its_snapshot_and_metadata_files_are_deleted` in `python/tests/test_source_binding.py` is a strict expected failure.
