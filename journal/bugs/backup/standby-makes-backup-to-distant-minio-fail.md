# A backup to a distant MinIO failed while a standby answered searches

**Found by** an independent tester of the operator's tools (a model). It was a regression of [the confirmation of flushes](../../minio-flush-confirmation.md).

**Symptom.** With the destination 0.4 s away and a table that took appends, each backup got 503.

**Cause.** A slow put is read back, and counts as rejected if the content differs. The standby had replaced the backup's placeholder by the real entry meanwhile, as any reader does. So the backup took its own commit for a conflict, in every round.

**Fix.** After a rejection, the backup has succeeded if the copy has its first entry, its last entry and its record. The tester proposed the first entry and the record. Those are also equal for
a concurrent backup of a history that diverges later, whose objects this one would then delete as orphans.

**Cost.** Two reads after such a rejection.

**Test.** `backup_succeeds_if_a_standby_replaces_its_placeholder_before_the_put_returns`.
