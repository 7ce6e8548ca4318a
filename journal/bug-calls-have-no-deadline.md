# Some calls have no deadline (partly open)

**Found by** an independent review of the documents (a model). `docs/overload.md` had gained exceptions for most of these calls, in place of a fix.

**Symptom.** While the store did not answer, the list of tables gave no 503 after 2.9 s. A backup, a purge and a filter on a pending attribute still give none
while a data file stalls. A search that opens 8,192 clusters or more can take over 3 s. So can `add-files`, `sync`, `verify`, `gc`, a backup and a purge of a
large table, which the exceptions in `docs/guarantees.md` do not name.

**Cause.** The list of tables ran without a timer, as the copying of a backup or a purge does. A filter on a pending attribute is planned as
an `exact` search. A wide search [gets a later deadline](bug-large-tables-miss-rare-rows.md), because it would otherwise never succeed on a large table.

**Fix.** The list of tables has the usual deadline. It takes two steps for each table, and each step after the first 32 restarts the 2.9 s.

**Cost.** The list gets 503 if the listing of the store's top level, or the first load of a table's head, takes over 2.9 s. The load goes on, so a repeat succeeds.

**Why the rest is open.** No fix was tried. The work of these calls grows with the table, so a fixed deadline would refuse calls that succeed today.

**Tests.** `list_of_tables_on_a_stalled_store_fails_within_the_deadline` and `list_of_many_tables_exceeds_the_deadline_only_while_it_progresses` pass.
These are expected failures. In `vlake-node`: `backup_of_one_stalled_file_fails_within_the_deadline` and `purge_of_one_stalled_file_fails_within_the_deadline`. In `vlake-query`:
`filter_on_a_pending_attribute_ends_within_the_deadline` and `wide_searches_end_within_the_deadline`. `flush_on_a_stalled_store_fails_within_the_deadline` passes.
