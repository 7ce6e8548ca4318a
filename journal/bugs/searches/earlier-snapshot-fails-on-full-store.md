# Without an index node, reads of an earlier snapshot failed on a full store

**Found by** an independent tester of upgrades, purges and backups (a model).

**Symptom.** `search`, `get` and `files` with `snapshot` got 503, which named `_cluster/clock`.

**Cause.** A node without an index node checks a snapshot's age itself, and reads the store's time by writing an object.

**Fix.** If that fails, the node keeps the result of its last check.

**Cost.** No snapshot expires while the store rejects writes, as in a cluster with an index node.

**Test.** `earlier_snapshot_is_read_without_an_index_node_on_a_store_that_rejects_writes` in `vlake-node`.

**On S3** it still failed, as an independent tester of searches (a model) found: a put that gets 507 is retried beyond the call's deadline. The check now has a timeout of 1.4 s, which such a read
can wait for. `earlier_snapshot_is_read_without_an_index_node_on_a_store_whose_writes_do_not_return` shows it.
