# The rerun of a stopped `ingest --upsert` left duplicate ids

**Found by** an independent tester (a model).

**Symptom.** An upsert stopped after 916 of 2,000 rows, and rows with those ids were appended. The rerun exited with 0, and the table had 2,916 rows. The [resumption of upserts](stopped-upsert-restores-deleted-rows.md) had introduced this.

**Cause.** The rerun skipped the committed parts unless another write had *deleted* rows. Those parts never hid the rows that were appended after them.

**Fix.** `apply` also records in each open load whether another write has added rows since it began. If so, the rerun aborts that load and begins at row 0. It is still refused after a delete.

**Test.** `rerun_of_a_stopped_upsert_hides_the_rows_that_were_appended_since`, also for a load that had all its rows.

**Rejected.** Always beginning at row 0 needs no field, but repeats a large load on an idle table for nothing.

**Cost.** One field in format 5. Beside appends, a rerun without the key commits all parts again.
