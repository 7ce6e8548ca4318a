# A load continued in a recreated table

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The table was dropped and created again between two commits of `ingest` or `add-files`. The command exited with 0, and the new table had
only the later rows. Python's writes in several commits did the same.

**Cause.** Each request named the table only by its name.

**Fix.** The requests of a load carry a snapshot of its table in the header `Vlake-Seen-Snapshot`. The node answers 404 if the table was created after it, as
for a sync.

**Cost.** One header in the API.

**Tests.** `test_command_does_not_continue_in_a_recreated_table` and `test_python_does_not_continue_in_a_recreated_table` in `python/tests/test_commands.py`.
