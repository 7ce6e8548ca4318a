# A replacement from a directory dropped a file whose ids and vectors another had

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** Two files differed only in their other columns. One was rewritten, and `add-files DIRECTORY --remove` with both dropped the
rows of the other. With row numbers as ids, two unrelated new files also passed for the compaction of two unchanged ones.

**Cause.** The check of unchanged files never compared other columns, and compared only ids if every removed row had a successor.

**Fix.** One rule replaces all cases: each live row of a file that the call leaves out needs a copy of its own in the added files, with its id, its vector and
all its other values. An accepted call thus loses no value of such a file, whatever the caller meant. Otherwise the call gets 400, which says what to name.

**Cost.** Such a call reads both sides whole, where it read only their ids. For a million rows of 64 dimensions, the CPU time of a debug build rose from 2.6 s
to 12 s. A call that changes
vectors or values, or drops a column, must name its new files instead of a directory that still has the old ones. Naming them also avoids the reads.

**Failed attempts.** Three fixes let the ids decide under ever narrower conditions, to accept a new embedding. Unrelated files can meet each of them.

**Tests.** `test_new_file_with_the_ids_of_an_unchanged_one_is_not_its_compaction`, `test_compaction_beside_its_input_may_reorder_rows_and_unite_schemas`,
`test_replacement_does_not_drop_an_unchanged_file_whose_ids_and_vectors_another_has` and
`test_ids_that_repeat_across_files_do_not_identify_the_rows_of_a_compaction` in `python/tests/test_removal.py`.
