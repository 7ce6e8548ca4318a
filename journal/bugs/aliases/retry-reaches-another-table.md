# A retry, a later page or a later part reached another table

**Found by** independent testers (models).

**Symptom.** After a lost response and a change of the alias, one `vlake delete --filter` deleted rows of two tables. Python sent a search's next page to the new table, read that table's snapshot of the same number, and failed for good if its ids had another type. A Python table whose name had become an alias mixed two tables in one `get`. A purge whose alias changed between two parts skipped the new table's first files, and reported success.

**Cause.** Requests named a table and did not identify it. The command line pinned an alias only after a success, Python only in some methods, and the cursors of a purge and of `verify` had no table.

**Fix.** Both clients [send the table's uuid](../../table-names.md#a-call-keeps-its-table), and the node refuses any other table. Those cursors carry it too. Python takes the types of a result from the table that has served it. The later pages of a `sample` needed no change: they name a resolved table and a snapshot, which no later table of that name has.

**Test.** `test_retry_reaches_no_other_table`, `test_cursor_and_snapshot_stay_with_their_table`, `test_results_have_the_id_type_of_their_table`, `call_with_a_uuid_reaches_no_other_table`, `cursors_of_a_purge_and_of_verify_are_refused_by_another_table` and `bound_call_and_later_page_of_a_sample_reach_no_later_table_of_their_name`.

**Cost.** A command that began with a write first reads the status, and so does each Python write through an alias. LangChain's `get_by_ids` reads it for ids that are no integers.
