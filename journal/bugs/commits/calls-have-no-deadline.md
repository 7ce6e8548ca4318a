# Some calls have no deadline (open)

**Found by** an independent review of the documents (a model). `docs/overload.md` had gained exceptions for most of these calls, in place of a fix.

**Symptom.** While the store does not answer, the list of tables gives no 503 after 2.9 s. Nor do a backup, a purge and a filter on a pending attribute
while a data file stalls. A search that opens 8,192 clusters or more can take over 3 s. So can `add-files`, `sync`, `verify`, `gc`, a backup and a purge of a
large table, which the exceptions in `docs/guarantees.md` do not name.

**Cause.** The list of tables, and the copying of a backup or a purge, run without a timer. A filter on a pending attribute is planned as
an `exact` search. A wide search [gets a later deadline](../recall/large-tables-miss-rare-rows.md), because it would otherwise never succeed on a large table.

**Failed attempt.** The list of tables got the usual deadline, which each step after the first 32 restarted. An independent tester of that fix (a model) then got 503 for every list
on a healthy MinIO: 120 ms away with 20,000 files at the store's top level, or 500 ms away with five tables. Each repeat began the listing again. That was worse than the wait, so it is undone.

**Why it is open.** No other fix was tried. The work of these calls grows with the table or with the number of tables, so a fixed deadline would refuse calls that succeed today.

**Tests.** These are expected failures. In `vlake-node`: `list_of_tables_on_a_stalled_store_fails_within_the_deadline`,
`backup_of_one_stalled_file_fails_within_the_deadline` and `purge_of_one_stalled_file_fails_within_the_deadline`. In `vlake-query`:
`filter_on_a_pending_attribute_ends_within_the_deadline` and `wide_searches_end_within_the_deadline`. `flush_on_a_stalled_store_fails_within_the_deadline` passes.
