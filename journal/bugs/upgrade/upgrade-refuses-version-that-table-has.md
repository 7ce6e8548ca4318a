# After the upgrade, a sync refused the version that the table had

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** 081f52b had loaded a source with `--skip-null-vectors`, and followed it without the flag. The first sync after the upgrade refused a null vector.

**Cause.** The upgrade validates all files again, and used the request's flag for them.

**Fix.** A file of format version 2 with skipped rows skips its null vectors again if its path and size are unchanged. New files still need the flag.

**Cost.** None.

**Tests.** `test_only_new_files_need_skip_null_vectors` in `python/tests/test_sync_upgrade.py`.
