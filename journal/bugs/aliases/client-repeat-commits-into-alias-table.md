# A client's keyed repeat commits into the table of a later alias (open)

**Found by** an independent tester (a model).

**Symptom.** A keyed append succeeds, its table is dropped, and an alias takes the name. A job that opens the name again and repeats the append commits into the alias's table. [Over HTTP](keyed-repeat-commits-into-alias-table.md) it gets 409.

**Cause.** The node searches the dropped table's keys only for a path with the alias. Python and the command line resolve the alias first, and write by the table's name.

**No fix was tried.** The request would have to name the alias beside the table, and the node would have to authorize both. Sending the write through the alias would lose the receipt of a retry after the alias has changed.

**Test.** `test_keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table`, an expected failure.
