# A backup of 081f52b on which an earlier node has run is upgraded (open)

**Found by** an independent tester of the upgrade (a model), from the limits in [the design](../../activation.md).

**Symptom.** A query node of 081f52b is started on a backup of that release, for example to verify it. The first node of a later release then upgrades the backup by itself.
No row is lost, but earlier releases cannot read the backup any more, and further backups need a new location.

**Cause.** Such a backup has no record, and the old node leaves `_cluster/secret`, as it does in a live store.

**Why it is open.** The timestamps of a backup differ from those of a live table, but they equal those of a live store that was moved with `aws s3 sync`, which must be upgraded.

**Workaround.** Delete `_cluster` and `TABLE/markers` from the backup before a later node starts on it, or repeat the backup with a later release, which writes the record.

**Test.** `backup_of_version_2_on_which_an_earlier_node_has_run_is_not_activated_automatically`, an expected failure.
