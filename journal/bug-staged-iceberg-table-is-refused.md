# A staged Iceberg table was refused as stale

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A table was renamed to the source's name, or had that name in another catalog. If its last commit preceded the first synced version of the table
that it replaced, each sync failed with `StaleMetadataError`. 081f52b followed it.

**Cause.** The commit times of two tables with one name were compared.

**Fix.** [A table that no sync has seen is followed](bug-stale-catalog-replica-returns-dropped-table.md), unless it is an earlier one of the same directory.

**Cost.** A stale replica that names such a table gives the same response, and is followed too.

**Tests.** `test_table_that_was_staged_before_the_first_sync_is_followed`, `test_older_table_of_the_same_name_in_another_catalog_is_followed` and
`test_table_that_was_synced_under_its_staging_name_is_followed` in `python/tests/test_sync_iceberg.py`.
