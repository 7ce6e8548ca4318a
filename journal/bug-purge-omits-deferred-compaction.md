# A purge does not list a concurrent deferred compaction (open)

**Found by** an independent tester of the core's fixes (a model). 081f52b and f488cb4 have it too.

**Symptom.** A registered file with a deleted row is compacted with `defer=true` while a purge rewrites an appended file. `registered_files` has only the
compaction's input, although the output has the row too.

**Cause.** By the tester's reading of the code, [the purge's last pass](bug-purge-omits-compaction-of-registered-file.md) uses `get_visible_files`, and only
`start_purge` flushes pending writes.

**Why it is open.** It was found too late to try a fix. The cause suggests that the last pass flush the pending writes, or inspect their files too.

**Test.** `test_purge_lists_a_concurrent_deferred_compaction` in `python/tests/test_purge.py` is an expected failure. It is not strict, because it depends on a race.
