# An outage of the store upgraded the tables under running old nodes

- **Found by** an independent tester (a model), in 8 of 9 runs.
- **Symptom.** Two nodes of c75ed3f and one new node shared a MinIO that was down for 25 s. Afterwards the new node upgraded the table, and both old nodes answered 500.
- **Cause.** One listing decided, and after the outage every heartbeat was over 20 s old. After 200 s, new nodes also deleted those heartbeats.
- **Fix.** A heartbeat of an earlier release expires only once a node has watched the store accept its writes for 15 s without a gap. It is not deleted before that. [The design](../../format-5.md#when-a-trace-has-expired) has the options.
- **Cost.** If an old node was killed, writes get 503 for the first 15 s of the first new node, however long ago that was. While old nodes run, each new one sends a put and a listing a second.
- **Limit.** An old node that alone cannot reach the store for 20 s looks like a killed one.
- **Test.** `outage_of_the_store_does_not_start_the_upgrade_beside_an_earlier_node`.
