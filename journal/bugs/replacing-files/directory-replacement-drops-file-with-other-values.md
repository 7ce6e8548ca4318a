# `add-files DIRECTORY --remove` dropped a file whose values no added file had

**Found by** an independent tester of replacements (a model). A regression of 5d8be49, which no release has.

**Symptom.** The call succeeded, and all rows of an unchanged file were gone. Either a new file had the same ids and vectors, and other values in a column of
another type. Or the ids were row numbers, and one new file was the copy of another removed file.

**Cause.** To accept [converted columns](directory-compaction-with-converted-columns-is-refused.md), a second comparison ignored each column whose type differed,
and compared all files but one only by id.

**Fix.** That comparison is removed. Each live row of an unchanged file needs a copy with its vector and all its values.

**Cost.** A compaction that drops or converts a column, or has values that exceed the memory budget, must name its new files again.

**Tests.** `test_replacement_keeps_an_unchanged_file_with_other_values_of_another_type` and `test_replacement_keeps_an_unchanged_file_beside_the_copy_of_another`
in `python/tests/test_removal.py`.
