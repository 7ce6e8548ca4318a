# A replacement from a directory dropped a file whose ids and vectors another had

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** Two files differed only in their other columns. One was rewritten, and `add-files DIRECTORY --remove` with both dropped the
rows of the other. With row numbers as ids, two unrelated new files also passed for the compaction of two unchanged ones.

**Cause.** The check of unchanged files never compared other columns, and compared only ids if every removed row had a successor.

**Fix.** It compares the other columns with the vectors. It also does so for the ids that several removed files have.

**Cost.** Reads of those columns. A call that changes such rows, or drops one of their columns, must name its new files instead of the directory.

**Limits.** If no two removed files share an id and the added files have all ids, the ids decide, as a new embedding needs.

**Tests.** `test_replacement_does_not_drop_an_unchanged_file_whose_ids_and_vectors_another_has` and
`test_ids_that_repeat_across_files_do_not_identify_the_rows_of_a_compaction`.
