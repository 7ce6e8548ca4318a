# A second follower exited at a valid version

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** With two followers on two nodes, one exited with "path is already registered".

**Cause.** The commit of the other follower made the write fail with `invalid_argument`, and a failure counted as final if the source still had the
same version.

**Fix.** A failure is final only if the table is unchanged too. Ten lost attempts give 503, which a follower waits out.

**Cost.** None.

**Tests.** `sync_that_loses_against_an_older_version_plans_again` in `vlake-sync`.
