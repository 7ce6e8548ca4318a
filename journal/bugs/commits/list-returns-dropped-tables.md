# The list of tables had dropped ones while reads failed (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** On a store that listed objects but failed all reads, `GET /v1/tables` returned a dropped table with status 200.

**Cause.** To keep one unreadable log from failing the list, it included every log whose read had failed.

**First fix.** It does so only if the store answers another read, and fails if the node knows that such a table was dropped. A node that had not read the drop, as after a restart, still listed the table.

**Second fix.** Each creation and drop already passes through the log of aliases. Its key index now keeps which of the two was the later one for each name. The list leaves out an unreadable or damaged log whose name was dropped.
It gets 503 if a log is unreadable while its drop is still reserved, or if the log of aliases is unreadable too.

**Rejected.** A marker object for each drop adds a write to it, and a creation that deletes the marker races with the next drop.

**What it does not cover.** A drop by an earlier release, or in a copy whose aliases are not activated, is only in the table's own log. While that cannot be read, a store with the drop and one without it give the same answers.

**Cost.** One key for each name, forever. The list reads the aliases only if a log has failed.

**Tests.** `dropped_table_is_not_listed_while_reads_fail`, `new_node_lists_no_dropped_table_whose_log_is_unreadable`, which now drops its table as the server does, and `test_list_has_the_unreadable_tables_that_are_not_dropped`.
`new_node_lists_no_table_that_was_dropped_without_a_reservation` is an expected failure.
