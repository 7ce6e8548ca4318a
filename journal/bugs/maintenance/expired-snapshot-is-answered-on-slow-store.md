# Without an index node, an expired snapshot was answered on a slow store

- **Found by** an independent tester of searches (a model). [The timeout for a full store](../searches/earlier-snapshot-fails-on-full-store.md) caused it. 081f52b answers too.
- **Symptom.** With a retention of 5 s and puts that take 1.5 s, all four searches of an expired snapshot got 200. With puts of 1 s, they got 410.
- **Cause.** `AGE_READ_TIMEOUT` (1.4 s) cancelled the read of the store's time, and every snapshot then counted as retained.
- **Fix.** After the timeout or a failure, a snapshot is read only if the timestamps of the nodes' heartbeats leave it 20 s of its retention. Any other waits for the store's time.
- **Failed attempt.** The node's wall clock in place of the heartbeats let a slow clock extend the retention.
- **Cost.** While the store takes no put within a call's deadline, each such read costs a listing and a HEAD, and a snapshot with less than those 20 s gets 503.
- **Limit.** While a store accepts no write at all, no further snapshot expires, with or without an index node.
- **Test.** `snapshot_expires_without_an_index_node_on_a_store_with_slow_writes` in `vlake-node`.
