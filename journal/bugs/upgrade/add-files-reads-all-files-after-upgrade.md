# After an upgrade, every `add-files DIRECTORY` read every registered file

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** With 6,000 files of an earlier release on a store 30 ms away, adding one file took 117 s instead of 1.3 s.

**Cause.** Old records have no `modified_at`, so each listing compared their checksums. It did so for four files at a time.

**Fix.** It compares up to 64 small files or footers at a time. The case took 4.3 s. No test covers the concurrency.
A node also remembers the timestamp of each file that has passed all its checksums, and does not read it again.

**Cost.** Up to about 2 MiB on a node, for 200,000 files.

**Limits.** Each node reads the files once after its start. A table with more such files overflows that set, and is read again. A file above 1 GiB costs a read
of its footer in each run.

**Test.** `test_file_with_another_timestamp_is_compared_only_once` in `python/tests/test_removal.py`.
