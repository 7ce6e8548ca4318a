# `add-files` skipped a registered file that was rewritten with the same size

**Found by** the author of the fix for rewritten files (a model).

**Symptom.** A registered file got other content of exactly the same size. `add-files DIRECTORY` succeeded without it, and reads of the file
gave `data_loss`.

**Cause.** The listing of a directory compared only paths and sizes with the table's files.

**Fix.** A file's record has the store's timestamp. If the listing has another one, or an earlier release has registered the file, its
checksums decide. The timestamp alone would refuse every file in a copy of the store.

**Cost.** The field `modified_at` in format version 3. Each run reads the files whose timestamp differs or is unknown: up to 1 GiB of them
whole, and the footer of each further one.

**Limits.** A rewrite passes if it keeps the size and the timestamp, which has whole seconds on S3. Beyond that 1 GiB, so does one that keeps
the footer with its statistics. Reads of such a file give `data_loss`.

**Tests.** `test_directory_with_a_rewritten_file_of_the_same_size_is_refused` and `test_directory_with_a_touched_file_adds_only_the_new_ones`.
