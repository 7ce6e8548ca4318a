# After an upgrade, a rewrite in place of a file with a null vector was refused (partly open)

**Found by** an independent tester of the core's fixes (a model). It was a regression from
[the fix of a wrong answer](../replacing-files/filled-null-vector-returns-id-after-old-compaction.md): neither 081f52b nor f488cb4 has it.

**Symptom.** 081f52b deletes an id, and later registers a file with that id and an unrelated null vector. After the upgrade, a rewrite in place that only added a
column got 400, and reads of the overwritten file's vectors got 500.

**Cause.** Each file without a record of its skipped ids counted as a copy. The ids of an overwritten one are unknown, so every added row was compared with every
delete since the table's creation.

**Fix.** `Table::find_original_files` proves that such a file is no copy: vlake wrote it, no file with a lower id has left the table, or its log entry is a
registration or a sync. The deletes before that commit then do not concern it, also after a fold.

**Cost.** A lookup of the paths, and a read of their log entries if an older file has left the table.

**Limit.** Without that proof, the file still counts as a copy. After a fold, an earlier upsert or an expired change counts in any case: it may have been pending
when the file was added, and the log does not tell. An expired change after the file counts too. Write the new content to a new path then.

**Tests.** `test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_earlier_delete` in `python/tests/test_row_matching.py`.
`test_file_of_an_earlier_release_can_be_rewritten_in_place_after_an_expired_delete` shows the limit, as an expected failure.
