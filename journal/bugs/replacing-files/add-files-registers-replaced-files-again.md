# `add-files DIRECTORY` registered replaced files again

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The files of a compaction's input stay for the retention. The next `add-files` of their directory returned deleted
rows and doubled the others.

**Cause.** The clients compared the listing with the newest snapshot's files only.

**Fix.** The store's listing takes a `table`, and reports each file's registration from the key index, which keeps removed paths.
A removed file in a directory is skipped if it still matches its checksums. Naming it registers it again.

**Cost.** Each run reads the removed files that are still in the directory. Both clients need a node of this release for a
directory.

**Tests.** `directory_does_not_register_replaced_files_again` in `crates/vlake/tests/end_to_end/loads.rs`, and
`test_directory_is_searched_for_the_files_that_the_table_lacks` in `python/tests/test_removal.py`.
