# A follower exited while its source was being created again

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The directory of a Delta table is absent for 2 s before its new creation. `--follow` exits with 1, and searches answer from the last version.

**Cause.** A directory without a log gets 400, which ends a follower. So did a partly deleted table, and a catalog without the table between two renames.

**Fix.** The message for a missing table or file begins with `no source table`. A follower that has synced once logs it as a warning, and goes on. A wrong
location still ends it at once.

**Cost.** The follower of a source that is deleted for good, or that has lost a file, keeps running.

**Tests.** `test_follower_waits_while_the_directory_of_its_source_is_absent`, `test_follower_waits_while_its_source_is_partly_deleted` and
`test_command_follower_waits_only_for_a_source_that_has_existed` in `python/tests/test_follow.py`. `test_command_follower_waits_while_the_catalog_lacks_its_table`
and `test_python_follower_waits_while_the_catalog_lacks_its_table` in `python/tests/test_sync_iceberg.py`.
