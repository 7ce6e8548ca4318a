# The list of tables has dropped ones while reads fail (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** On a store that listed objects but failed all reads, `GET /v1/tables` returned a dropped table with status 200.

**Cause.** To keep one unreadable log from failing the list, it included every log whose read had failed.

**Fix.** It does so only if the store answers another read, and fails if the node knows that such a table was dropped. A table whose drop the node has not read, as after a restart, is still listed while only its own log is unreadable.

**Test.** `dropped_table_is_not_listed_while_reads_fail`. `new_node_lists_no_dropped_table_whose_log_is_unreadable` is an expected failure.
