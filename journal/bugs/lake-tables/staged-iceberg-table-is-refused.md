# A staged Iceberg table is refused as stale

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A table was renamed to the source's name, or had that name in another catalog. If its last commit preceded the first sync of the table
that it replaced, each sync failed with `StaleMetadataError`. 081f52b followed it.

**Cause.** Table O is written, then table N in another directory, and the first sync finds N under the name. The next response names O. Either O had the name
before N and the response is stale, or O was staged and has been renamed over N. The responses and all files are equal, so no rule tells them apart.

**Failed attempt.** Following every unseen table [brought dropped rows back](stale-response-of-unseen-table-blocks-follower.md), which is worse than a refusal.
It was undone, except for a table that was synced under its staging name. Following O if it is newer than N [did the same](stale-response-returns-replaced-table.md).

**Remedy.** The message names it: commit to the source, or sync its metadata file by name.

**Tests.** In `python/tests/test_sync_iceberg.py`, `test_table_that_was_staged_before_the_first_sync_is_followed` and
`test_older_table_of_the_same_name_in_another_catalog_is_followed` are expected failures. `test_table_that_was_synced_under_its_staging_name_is_followed` and
`test_refused_staged_table_is_followed_after_a_sync_of_its_file` pass.
