# `add-files` skips a registered file that was rewritten with the same size

**Open.** No fix was tried.

- **Found by** the author of the fix for rewritten files (a model).
- **Symptom.** A registered file gets other content of exactly the same size. `add-files DIRECTORY` then succeeds without it, and reads of the file give `data_loss`.
- **Cause.** The listing of a directory compares only paths and sizes with the table's files.
- **A possible fix.** Compare the checksum of each footer, at one read for each registered file in every run.
- **Test.** `test_directory_with_a_rewritten_file_of_the_same_size_is_refused`, an expected failure.
