# An unrelated `metadata/*.metadata.json` above the store blocked `add-files`

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** With `/data/metadata/dataset.metadata.json`, every file below `/data` was refused as that of an Iceberg table.

**Cause.** Any name with `.metadata.json` marked a table, and the probe had been extended to all ancestors of a file.

**Fix.** Only `vN` and `NNNNN-UUID` count.

**Cost.** A table whose writer names these files otherwise is recognized only by its manifests and manifest lists.

**Tests.** `test_add_files_ignores_a_metadata_file_that_is_not_icebergs` in `python/tests/test_sync_iceberg.py`.
