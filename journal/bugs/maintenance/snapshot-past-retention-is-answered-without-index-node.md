# Without an index node, a snapshot past its retention was answered

**Found by** an independent tester of the known limits (a model).

**Symptom.** A pinned search got 200 where 410 was promised. Its rows were right.

**Cause.** Only a GC round expires snapshots, and only index nodes run one.

**Fix.** A node whose cluster has no index node compares the snapshot's age with the retention itself, on the store's clock. It commits
nothing, because an upgrade relies on that, so `oldest_snapshot` in the status stays lower.

**Cost.** In such a cluster, reads of earlier snapshots take a few requests once in 1% of the retention, and at most once a second.

**Tests.** `snapshot_past_its_retention_is_refused_without_an_index_node`.
