# Some calls had no deadline

**Found by** an independent review of the documents (a model). `docs/overload.md` had gained exceptions for most of these calls, in place of a fix.

**Symptom.** While the store did not answer, the list of tables gave no 503 after 2.9 s. Nor did a backup, a purge, a count, a scan and a filter on a pending attribute
while a data file stalled. Each repeat of a backup queued another whole backup.

**Cause.** The work of these calls grows with the table or with the number of tables, so they ran without a timer. A backup waited for its turn in a detached task.

**Failed attempt.** The list of tables got the usual deadline, which each step after the first 32 restarted. An independent tester of that fix (a model) then got 503 for every list
on a healthy MinIO: 120 ms away with 20,000 files at the store's top level, or 500 ms away with five tables. Each repeat began the listing again. That was worse than the wait, so it was undone.

**Fix.** Every call has an [inactivity timeout](../../inactivity-timeout.md), which also lists the cost. A backup leaves the queue when its caller gives up.

**Tests.** `test_every_operation_ends_on_a_stalled_store` sends each operation of the OpenAPI document, with the whole store stalled and with only its data files. `deadlines.rs` of `vlake-node` has
the list, the purge, the backup and the slow stores, and `vlake-query` has `filter_on_a_pending_attribute_ends_within_the_deadline`.
