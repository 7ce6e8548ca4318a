# A MinIO with two pools lost acknowledged appends

**Found by** an independent tester of the write path (a model). Two nodes won one log entry, and half of the starts accepted that store.

**Cause.** MinIO selects the pool of a new object at random, by free space, and evaluates a condition only in that pool. The check at the
start raced one name once.

**Fix.** The store is refused. A trial starts an upload, stores its key with a plain put, and completes the upload conditionally. It needs
no timing, and fails whenever the two have selected different pools. The first put-if-absent of a process waits for 64 trials. A process
that keeps writing runs 4 more every 5 s, and refuses every put-if-absent after a failure. No request that a bucket's user may send selects
or names the pool, so such a store cannot be made safe.

**Cost.** 320 requests at each start on MinIO, and 4 a second while a node commits.

**Limits.** A pool with under 1% of the free space can escape the trials at the start, although it then gets as few entries. A pool that is
added under running nodes is noticed after a few seconds, in which two nodes that commit directly can still both win.

**Tests.** `minio_with_two_pools_is_refused_at_every_start`. `minio_that_gets_a_second_pool_is_refused_by_a_running_node` is expected to fail.
