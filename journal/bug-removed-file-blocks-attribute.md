# A file that has left the table blocks an attribute

**Open.** No fix was tried.

- **Found by** an independent tester of known limits (a model).
- **Symptom.** A file with `year` as a string is replaced by one with integers. `year` can never become an attribute.
- **Cause.** The catalog's summary of the columns only grows, and a file's record has only what the summary lacked. So the summary of the remaining files cannot be derived from the catalog.
- **A possible fix.** When a change of the attributes is refused and files have been removed, read that column of the live files, and commit its new summary on the condition that no file was added meanwhile.
- **Test.** `test_removed_file_does_not_block_an_attribute`, an expected failure.
