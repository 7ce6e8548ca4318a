# A compaction beside its input is refused if it converts a column (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `add-files DIRECTORY --remove` gets 400 after pandas has dropped a stored index, or after a program has converted durations, UUIDs, `date64` or JSON.
That hit 7 of 71 compactions, and none on 081f52b. Values of 12 MB get 413 on a node with 256 MiB.

**Cause.** The call [compares whole rows](add-files-remove-drops-file-with-equal-vectors.md) before it leaves out an unchanged file.

**Failed attempt.** 5d8be49 added a looser comparison, which [dropped rows](directory-replacement-drops-file-with-other-values.md) and was undone. It avoided the
413 by leaving large values out of the comparison, so that part was undone too.

**Why it is open.** Each looser comparison dropped the rows of unrelated files without an error, which is worse. Name the new files instead of the directory.

**Tests.** These are expected failures: `test_compaction_beside_its_input_may_drop_a_pandas_index`, `test_compaction_into_one_of_its_inputs_may_drop_a_column` and
`test_compaction_beside_its_input_is_recognized_by_its_comparable_columns` in `python/tests/test_removal.py`, and
`directory_replacement_may_change_a_vector_beside_its_input` in `crates/vlake/tests/end_to_end/loads.rs`.
