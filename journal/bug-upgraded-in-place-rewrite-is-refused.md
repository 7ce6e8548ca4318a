# After an upgrade, a rewrite in place of a file with a null vector is refused (open)

**Found by** an independent tester of the core's fixes (a model). It is a regression from
[the fix of a wrong answer](bug-filled-null-vector-returns-id-after-old-compaction.md): neither 081f52b nor f488cb4 has it.

**Symptom.** 081f52b deletes an id, and later registers a file with that id and an unrelated null vector. After the upgrade, a rewrite in place that only adds a
column gets 400, and reads of the overwritten file's vectors get 500.

**Cause.** `FilledRows::read_files` sets `is_copy` for each file without a record of its skipped ids. An overwritten one is also in `unknown_file_ids`, so every
added row is compared with every delete since the table's creation.

**Why it is open.** No fix was tried. The earlier fix stays, because a deleted id that returns is worse than a refusal. The cause suggests setting `is_copy` only
if the commit that added the file also removed files, or is no longer in the log.

**Test.** `test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_earlier_delete` in `python/tests/test_row_matching.py` is an expected failure.
