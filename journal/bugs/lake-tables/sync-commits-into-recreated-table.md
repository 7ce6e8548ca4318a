# A sync filled the table that was created again meanwhile

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** After a drop and a new creation during a first sync, the new table had the rows of the source and followed it.

**Cause.** Each step opened the table by its name.

**Fix.** Every attempt compares the snapshot that created the table with the one that the call began on. The commit conflicts if the table was created
after its planned snapshot.

**Cost.** A follower exits when its table is dropped, also if a new one has the name by its next call.

**Tests.** `sync_commits_nothing_to_a_table_that_was_created_again` in `vlake-sync`.
