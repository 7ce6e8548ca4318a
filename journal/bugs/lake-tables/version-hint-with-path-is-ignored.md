# A version hint with an absolute path was ignored beside an older `vN.metadata.json`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** The hint has the path of the current metadata file. A sync of the directory applies an old `v1`, and searches return a deleted row. The tester
built that layout itself.

**Regression** of [the fix for old hints](old-version-hint-hides-numbered-metadata-file.md), before which no such row was synced. 081f52b has the bug too.

**Cause.** Beside a `vN`, only a hint without a `/` was accepted.

**Fix.** The last segment of a hint names a file in the table's `metadata` directory.

**Cost.** None.

**Test.** `test_hint_with_an_absolute_path_supersedes_an_older_numbered_file` in `python/tests/test_sync_iceberg.py`.
