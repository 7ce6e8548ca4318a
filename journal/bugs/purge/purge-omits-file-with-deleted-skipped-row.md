# A purge did not list a registered file whose deleted row had a null vector

**Found by** an independent tester of replacements (a model). 081f52b and f488cb4 have it too.

**Symptom.** A replacement copied a deleted row without its vector. `registered_files` lacked the new file, which kept the row's other columns. A delete of a
skipped row's id had the same effect.

**Cause.** `purge_part` counted the deleted rows by their row numbers, and a skipped row has none.

**Fix.** `Writer::count_deleted_skipped_rows` compares the skipped ids with the tombstones, the log and `SkippedIds::deleted_hashes`, by the rule that a
replacement uses for filled rows. It also counts the invalid rows that a sync has excluded because the source had deleted them.

**Cost.** If registered files have skipped rows and a delete was folded since, each part reads up to 5,000 log entries. Where the log no longer tells, all skipped
rows count, so the list can have a file without a deleted row. Omitting one with such a row would be worse.

**Second fix.** A sync did not record the source's deletes of rows with a null vector, so a purge did not list a file that had only such deletes. Format version 4 has a bitmap of
them for each file, which a sync replaces whenever it changes, also after a restore. Recording them in the file's layout would have registered and indexed the file again for each delete,
and counting all skipped rows would have listed such files for good. The first sync of an earlier release's table with skipped rows lists all files, to fill the bitmaps.
An independent tester (a model) found that a purge before that sync, or of a table that was detached, still omitted the file. All skipped rows of such a table's files now count.

**Third fix.** The state of format version 2 did not record a detachment, so the files of a table that 081f52b had detached looked like those of `add-files`. The log has the entry, and the
upgrade of a table with skipped rows now searches for it. A log with 10,000 or more such entries counts as detached. Counting every table of that version would have listed files of `add-files` for good.
`test_purge_counts_all_skipped_rows_of_a_detached_table` in `python/tests/test_history_upgrade.py` checks it.

**Tests.** `test_purge_lists_a_file_with_a_skipped_copy_of_a_deleted_row`, `test_purge_counts_only_the_skipped_rows_that_are_deleted` and
`test_purge_counts_the_skipped_rows_of_an_earlier_release` in `python/tests/test_row_matching.py`.
`test_purge_lists_a_file_whose_null_vector_row_the_source_has_deleted` in `python/tests/test_sync_delta.py` checks the second fix.
