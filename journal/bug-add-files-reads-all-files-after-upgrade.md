# After an upgrade, every `add-files DIRECTORY` reads every registered file

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** With 6,000 files of an earlier release on a store 30 ms away, adding one file took 117 s instead of 1.3 s.

**Cause.** Old records have no `modified_at`, so each listing compares their checksums. It did so for four files at a time.

**Partial fix.** It compares up to 64 small files or footers at a time. The case took 4.3 s. No test covers the concurrency.

**Open.** The result of a comparison is not recorded, so each listing repeats the reads.

**Test.** `test_file_with_another_timestamp_is_compared_only_once` is an expected failure.
