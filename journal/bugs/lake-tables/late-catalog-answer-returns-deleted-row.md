# A late answer of the catalog undid a rollback

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A client whose answer was delayed brought back a row that another had already seen rolled back.

**Cause.** Metadata files were ordered by their sequence number, which a rollback keeps and format version 1 lacks.

**Fix.** A client reads a snapshot of the table before it asks the catalog. If a sync has committed since, the node changes nothing, and the client
asks again. Every new metadata file is committed, also one with the snapshot that the table has, since it supersedes earlier answers. With or
without `seen_snapshot`, a file is older unless its log has the synced file or a later time.

**Cost.** A metadata file that changes no row takes one log entry. A second follower asks the catalog twice after each commit of the first.

**Tests.** `test_late_answer_of_a_catalog_brings_no_deleted_row_back` in `python/tests/test_sync_iceberg.py`.
