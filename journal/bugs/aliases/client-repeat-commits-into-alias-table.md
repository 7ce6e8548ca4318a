# A client's keyed repeat committed into the table of a later alias

**Found by** an independent tester (a model).

**Symptom.** A keyed append succeeded, its table was dropped, and an alias took the name. A job that opened the name again and repeated the append committed into the alias's table. [Over HTTP](keyed-repeat-commits-into-alias-table.md) it got 409.

**Cause.** The node searched the dropped table's keys only for a path with the alias. Python and the command line resolve the alias first, and write by the table's name.

**Fix.** Both send the alias in the header `Vlake-Alias`, and the node makes the same check for it, if the token allows that name. The header can only cause a refusal.
That alone did not stop `ingest`, whose key is in the path of its load. So the beginning of a load checks that key, also over HTTP.

**Rejected.** Sending the write through the alias would lose the receipt of a retry after the alias has changed.

**Cost.** A node reads the aliases for such a write only if its cached ones do not lead to that table. A write by a table's own name has no header.

**Tests.** `test_keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table` and `test_keyed_repeat_of_a_command_does_not_reach_the_alias_of_its_name` in `python/tests/test_aliases.py`.
