# A compaction beside its input is refused if it converts a column (partly open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `add-files DIRECTORY --remove` gets 400 after pandas has dropped a stored index, or after a program has converted durations, UUIDs, `date64` or JSON.
That hit 7 of 71 compactions, and none on 081f52b. Values of 12 MB get 413 on a node with 256 MiB.

**Cause.** The call [compares whole rows](bug-add-files-remove-drops-file-with-equal-vectors.md) before it leaves out an unchanged file.

**Fix.** If that comparison fails, a second one can accept the call. Each live row of all removed files needs an added row of its own with its id. All live rows
of one unchanged file also need a copy with their vector and their values, in the columns that have kept their type and fit in memory. An export would not
repeat the rows of a file that it has kept, and unrelated files with the same ids have other vectors.

**Cost.** Such a call reads both sides again. Two files that differ only in a dropped, converted or oversized column count as copies.

**Still open.** The second comparison needs the old content, so a compaction that converts a column and overwrites one of its inputs must name its new files.
`test_compaction_into_one_of_its_inputs_may_drop_a_column` is an expected failure.

**Tests.** `test_compaction_beside_its_input_may_drop_a_pandas_index` and `test_compaction_beside_its_input_is_recognized_by_its_comparable_columns` in
`python/tests/test_removal.py`, and `directory_does_not_register_replaced_files_again` in `crates/vlake/tests/end_to_end/loads.rs`, with its original input.
