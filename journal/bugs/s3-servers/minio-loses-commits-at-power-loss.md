# A power loss removed MinIO's newest acknowledged commit

**Found by** an independent tester of durability (a model), on XFS and on ext4, with one drive and with four.

**Symptom.** A delete returned snapshot 22. After the power loss the table was at snapshot 21, the row was live again, and `verify` passed.

**Cause.** MinIO publishes an object by a rename, and syncs no directory. The rename was durable only after the next synchronous write to that drive.

**Fix.** Each put to MinIO now ends with such a write, and so does a node that reads another writer's log entry. [The decision](../../minio-durability.md) has the options and the cost.

**Tests.** On a mock of MinIO: `each_kind_of_write_survives_a_power_loss_once_it_has_returned`, `entry_whose_writer_died_after_its_put_is_durable_once_a_node_has_read_it` and
`node_reads_new_entries_from_a_server_that_refuses_its_writes`. The tester's power loss on a real MinIO on XFS now keeps the commit.
