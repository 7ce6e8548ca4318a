# A Delta table that was created again within a second was never noticed

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The sync reported no change, and after the next version searches failed with 500.

**Cause.** A commit was identified by its size and its time, which S3 gives in seconds. The incremental listing did not compare the id of the table.

**Fix.** The recorded version also has a hash of the first and the last 64 KiB of the commit, where its `commitInfo` is. An incremental listing must
find the same table id, and commits are compared again after the listing.

**Cost.** A sync without a new version reads up to 128 KiB more.

**Tests.** `test_source_that_was_created_again_within_the_same_second_replaces_the_rows` in `python/tests/test_sync_delta.py`.
