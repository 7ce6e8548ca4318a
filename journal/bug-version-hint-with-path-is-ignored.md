# A version hint with an absolute path is ignored beside an older `vN.metadata.json` (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** The hint has the path of the current metadata file. A sync of the directory applies an old `v1`, and searches return a deleted row. The tester
built that layout itself.

**Regression** of [the fix for old hints](bug-old-version-hint-hides-numbered-metadata-file.md), before which no such row was synced. 081f52b has the bug too.

**Cause.** Beside a `vN`, `is_of_catalog` accepts only a hint that is a file name.

**No fix was tried.**

**Test.** `test_hint_with_an_absolute_path_supersedes_an_older_numbered_file` in `python/tests/test_sync_iceberg.py` is an expected failure.
