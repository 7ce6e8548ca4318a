# A version hint that names a removed file failed the sync

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A sync of the directory gets 400, although it has a valid, newer `v2.metadata.json`. The tester built that layout itself.

**Regression** since 081f52b, which [read no hint beside a `vN`](numbered-metadata-file-hides-version-hint.md).

**Cause.** The hinted file was always read, to compare its time with that of the highest `vN`.

**Fix.** It is not needed if the log of `vN` lists it, or if the hint itself was written before `vN`. Otherwise the missing file may be the newer one, and
the sync still fails, since `vN` could bring deleted rows back.

**Cost.** None.

**Tests.** `test_newer_numbered_file_supersedes_the_hint_of_a_removed_file` and `test_older_numbered_file_does_not_replace_a_hinted_file_that_is_missing` in
`python/tests/test_sync_iceberg.py`.
