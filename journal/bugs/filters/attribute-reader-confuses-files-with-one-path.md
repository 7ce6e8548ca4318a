# A reader took the attributes of an earlier file with the same path

**Found by** an independent tester (a model), as a lead.

**Symptom.** Only a unit test has shown it: a `Reader` that read two files with one path in a row returned the first one's attribute values for the second. The real
programs answered correctly after a path was removed and added again, after a rewrite in place, and after a Delta table added a path again with another partition value.
Deltas and rebuilds leave out removed files. A delta over an uncovered file and its pending replacement could still read both, but no attempt reached that state.

**Cause.** `AttributeRead::open_file` kept the last file's footer and partition values for as long as the path was the same.

**Fix.** It also compares the partition values and the encoded layout, which has the checksums of the content.

**Test.** `files_with_one_path_have_their_own_attributes` in `crates/vlake-table/tests/table/attributes.rs`.
