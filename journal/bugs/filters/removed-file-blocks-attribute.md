# A file that had left the table blocked an attribute

**Found by** an independent tester of known limits (a model).

**Symptom.** A file with `year` as a string was replaced by one with integers. `year` could never become an attribute.

**Cause.** The catalog's summary of the columns only grew, and a file's record has only what the summary lacked. So the summary of the
remaining files cannot be derived from the catalog.

**Fix.** When the summary refuses an attribute and files have been removed, the call reads the remaining files. It commits their summary with
`ReplaceColumns`, on the condition that no file was added meanwhile. A write in flight may have left out a type that the old summary had, so
the summary has a revision, and a write that was compared with an earlier one is rejected.

**Cost.** An operation and two fields in format version 3. Such a call reads every column but the id and the vector, up to the first file that
rules the attribute out. If it succeeds, the writes in flight get 503 and a registered build is abandoned.

**Tests.** `test_removed_file_does_not_block_an_attribute`, `test_only_the_remaining_files_of_an_indexed_table_decide_on_an_attribute` and
`replacement_of_columns_and_a_write_that_it_has_not_seen_exclude_each_other`.
