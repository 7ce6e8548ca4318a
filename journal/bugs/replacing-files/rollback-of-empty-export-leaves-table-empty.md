# The rollback of an export without rows left the table empty

**Found by** an independent tester of the clients (a model).

**Symptom.** After a faulty export had replaced `v1`, `add-files v1 --remove v2/a.parquet` registered nothing, with exit code 0. It also left out an
unchanged file of `v1` if a rewritten one had all ids of `v2`.

**Cause.** The [earlier fix](add-files-rollback-empties-table.md) required only the live rows of the files that the call removes.

**Fix.** A replacement is also refused if it would skip a file that an earlier commit removed, and either adds no row, or the table has no file in
that directory. A directory that is compacted in place always has one.

**Cost.** Such a call names its files.

**Limits.** If the directory still has a registered file, and the call adds other rows that cover the removed ones, it equals a repeated
compaction. The file is then skipped, as the manual says.

**Tests.** `test_rollback_of_an_export_without_rows_is_refused` and `test_rollback_does_not_skip_a_file_whose_ids_the_export_lacked` in
`python/tests/test_removal.py`.
