# A compaction beside its input is refused if it converts a column (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `add-files DIRECTORY --remove` gets 400 after pandas has dropped a stored index, or after a program has converted durations, UUIDs, `date64` or JSON.
That hit 7 of 71 compactions, and none on 081f52b. Values of 12 MB get 413 on a node with 256 MiB.

**Cause.** The call [compares whole rows](bug-add-files-remove-drops-file-with-equal-vectors.md) before it leaves out an unchanged file.

**Why it is open.** Each looser comparison dropped the rows of unrelated files without an error, which is worse. Name the new files instead of the directory.

**Test.** `test_compaction_beside_its_input_may_drop_a_pandas_index` in `python/tests/test_removal.py` is an expected failure. So is
`directory_replacement_may_change_a_vector_beside_its_input` in `crates/vlake/tests/end_to_end/loads.rs`.
