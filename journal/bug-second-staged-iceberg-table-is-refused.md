# A staged Iceberg table is refused after another swap (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** B and C are staged, and a later commit of source A is synced. B gets the name and is followed. C then gets it, and fails with `StaleMetadataError`.
f488cb4 does the same, and 081f52b follows it.

**Cause.** `predecessor_update_ms` includes A's last commit, so C counts as a dropped predecessor. This is a variant of the
[refused staged table](bug-staged-iceberg-table-is-refused.md). No separate fix was tried.

**Remedy.** Commit to C, or sync its metadata file by name.

**Test.** `test_second_staged_table_is_followed_after_a_swap` in `python/tests/test_sync_iceberg.py` is an expected failure.
