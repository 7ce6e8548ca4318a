# A version hint that names a removed file fails the sync (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A sync of the directory gets 400, although it has a valid, newer `v2.metadata.json`. The tester built that layout itself.

**Regression** since 081f52b, which [read no hint beside a `vN`](bug-numbered-metadata-file-hides-version-hint.md).

**Cause.** `read_metadata` has no fallback for a hinted file that is absent.

**No fix was tried.**

**Test.** `test_newer_numbered_file_supersedes_the_hint_of_a_removed_file` in `python/tests/test_sync_iceberg.py` is an expected failure.
