# An Iceberg file that was committed twice left the table with one of its commits

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After the rollback of a duplicate import, the rows of the file were missing.

**Cause.** Every file of a removed manifest was removed, although another manifest still listed it.

**Fix.** An incremental change must leave as many files as the manifest list counts. Otherwise all files are listed. While a file is listed twice, the
table has its rows once.

**Cost.** Every sync of a version with such a duplicate is a full listing.

**Tests.** `test_file_that_was_committed_twice_stays_when_one_commit_is_rolled_back` in `python/tests/test_sync_iceberg.py`.
