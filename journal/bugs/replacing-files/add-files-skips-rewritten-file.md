# `add-files` skipped a registered file that was rewritten with the same size

**Found by** the author of the fix for rewritten files (a model).

**Symptom.** A registered file got other content of exactly the same size. `add-files DIRECTORY` succeeded without it, and reads of the file
gave `data_loss`.

**Cause.** The listing of a directory compared only paths and sizes with the table's files.

**Fix.** A file's record has a version tag: a hash of its ETag on S3, and of its inode and its time of change in a directory. If the listing has another
one, or an earlier release has registered the file, its checksums decide. The tag alone would refuse every file in a copy of the store.

**Cost.** A run reads the files whose tag differs or is unknown.

**Failed attempt.** The first fix compared timestamps, which have whole seconds on S3, and which `cp -p` and `rsync -t` set.

**Second fix.** Beyond 1 GiB in a run, only footers were compared, so a rewrite passed if it kept the size and the footer. A read of all files seemed to exceed the
clients' timeouts. It does not if [the listing's page ends there](../../file-identity.md).

**Tests.** `test_directory_with_a_rewritten_file_of_the_same_size_is_refused`, `test_rewrite_that_keeps_the_size_and_the_timestamp_is_refused` and
`test_directory_with_a_touched_file_adds_only_the_new_ones` in `python/tests/test_removal.py`.
`rewrite_that_keeps_the_footer_is_detected_beyond_the_compared_size` and `touched_file_is_not_compared_again_after_a_restart` in `crates/vlake-node/tests/listing.rs`.
