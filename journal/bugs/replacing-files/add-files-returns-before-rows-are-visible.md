# The rerun of `add-files` returned before its rows were visible

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A deferred `add-files` was killed while its node was paused. The node committed during the rerun, which exited with 0 before a search found those rows.

**Cause.** Both clients flushed only before they listed the directory, and a pending file counts as registered.

**Fix.** They also flush after the listing.

**Cost.** One more request.

**Test.** `test_add_files_waits_for_the_rows_of_a_late_deferred_request` in `python/tests/test_commands.py`.
