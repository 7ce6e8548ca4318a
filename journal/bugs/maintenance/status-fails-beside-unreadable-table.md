# `vlake status` failed beside an unreadable table

**Found by** an independent tester of the fixes to backups (a model).

**Symptom.** With a renamed copy of a table in the store, the command printed only that table's error.

**Cause.** It failed if the status of any table failed, also for a table that was dropped after the listing.

**Fix.** It lists each table that answers with status 500 with its error, under `table_errors` in JSON, and leaves out a dropped one.

**Cost.** The command exits with 0 beside a damaged table. `vlake status TABLE` still fails.

**Test.** `status_reports_an_unreadable_table_beside_the_others` in `crates/vlake/tests/end_to_end/deployment.rs`.
