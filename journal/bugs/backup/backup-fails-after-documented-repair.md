# No backup was possible for a retention period after a repair

**Found by** an independent tester of backups and purges (a model).

**Symptom.** A lost base run had been rebuilt, or a lost data file removed. Every backup failed with "does not exist".

**Cause.** The earlier snapshots still reference the object, and the backup gave up on any absent one.

**Fix.** A backup fails only if the newest snapshot needs the object. Otherwise it replays the log to find the last snapshot that does, and records the next
one as the copy's oldest. Nodes on the copy refuse the earlier ones as expired. Objects that readers do without, such as file indexes and id runs,
expire nothing, and the report names all of them. A lost checkpoint root is now replaced by a replay from its parent for any snapshot, not only for the head.

**Cost.** The copy also lacks the intact snapshots from before the object was added, because one watermark describes the retention.

**Tests.** `repaired_table_is_backed_up_without_the_snapshots_that_lost_an_object` and `damaged_object_of_the_table_is_never_copied` in `vlake-node`.

**Rejected designs.** An expiry in the table itself would end snapshots that its readers can still use. One in the copy's log would make the logs diverge.

**Failed attempt.** The first version took a lost `.change` object for dispensable, because the node had replayed it from its cache. The test that damages each
object showed that the copy did not open.
