# An old version hint hid a newer `vN.metadata.json`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A sync returned a deleted row. A hint with a NUL, a byte order mark or a whole path failed the sync. The tester built those layouts itself.

**Cause.** [Every hint that was no number decided](numbered-metadata-file-hides-version-hint.md).

**Fix.** Of the hinted file and the highest `vN`, the one with the later time decides. Beside a `vN`, a hint that names no metadata file is ignored.

**Cost.** A sync of such a directory reads both files.

**Test.** `test_newer_numbered_metadata_file_supersedes_any_hint` in `python/tests/test_sync_iceberg.py`.
