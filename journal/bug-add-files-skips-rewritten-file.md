# `add-files` skipped a registered file that was rewritten with the same size (partly open)

**Found by** the author of the fix for rewritten files (a model).

**Symptom.** A registered file got other content of exactly the same size. `add-files DIRECTORY` succeeded without it, and reads of the file
gave `data_loss`.

**Cause.** The listing of a directory compared only paths and sizes with the table's files.

**Fix.** A file's record has the store's timestamp. If the listing has another one, or an earlier release has registered the file, its
checksums decide. The timestamp alone would refuse every file in a copy of the store.

**Cost.** The field `modified_at` in format version 3. A run reads the files whose timestamp differs or is unknown: up to 1 GiB of them
whole, and the footer of each further one.

**Still open.** A rewrite passes if it keeps the size and the timestamp, which has whole seconds on S3. Reads of such a file give `data_loss`. Recording the
ETag, or the inode and the time of change in a directory, would end that. It was not built.

Beyond that 1 GiB, a rewrite also passes if it keeps the footer with its statistics. Each further run on that node compares another 1 GiB, but never a larger
file. Only a read of all files can tell such a rewrite from a restored store, and that would exceed the clients' timeouts.

**Tests.** `test_directory_with_a_rewritten_file_of_the_same_size_is_refused` and `test_directory_with_a_touched_file_adds_only_the_new_ones`.
`test_rewrite_that_keeps_the_size_and_the_timestamp_is_refused` in `python/tests/test_removal.py` and
`rewrite_that_keeps_the_footer_is_detected_beyond_the_compared_size` in `crates/vlake-node/tests/listing.rs` are expected failures.
