# `add-files --remove` left out a new file that reused a name

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** After a compaction into a name that was in use, `add-files DIRECTORY --remove ...` emptied the table with exit code
0.

**Cause.** Both clients skipped every listed path that the table had, unless the same text was a prefix and a `--remove` value.

**Fix.** The node expands the directories of a replacement. It adds a file whose path is being removed if its size or its
checksums differ from the record. A registered file with another size that is not being removed is refused, where it was skipped.

**Cost.** A replacement reads each removed file that lies in an added directory with its old size.
A rewrite with the same size and without `--remove` is still skipped; reads then report the checksum.

**Failed attempt.** The first version looked for directories before every replacement. That added a HEAD for each path, and two
simulator scenarios no longer reached their race. The node now expands only after the writer has refused the request.

**Tests.** `replacement_registers_a_rewritten_file_under_every_spelling` in `crates/vlake/tests/end_to_end/loads.rs`, and
`test_directory_is_searched_for_the_files_that_the_table_lacks` in `python/tests/test_removal.py`.
