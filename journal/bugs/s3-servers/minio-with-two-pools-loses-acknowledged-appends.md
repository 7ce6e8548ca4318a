# A MinIO with two pools lost acknowledged appends

**Found by** an independent tester of the write path (a model). Two nodes won one log entry, and half of the starts accepted that store.

**Cause.** MinIO selects the pool of a new object at random, by free space, and evaluates a condition only in that pool. The check at the
start raced one name once.

**Fix.** The store is refused. A trial starts an upload, stores its key with a plain put, and completes the upload conditionally. It needs
no timing, and fails whenever the two have selected different pools. The first put-if-absent of a process waits for 64 trials. A process
that keeps writing runs 4 more every 5 s, and refuses every put-if-absent after a failure. No request that a bucket's user may send selects
or names the pool, so such a store cannot be made safe.

The trials noticed a pool that was added under running nodes only after some seconds. MinIO's source has a difference that one request shows.
A read of an empty object with `If-None-Match: *` and a range gets 416 from one pool, and 304 from several. Each conditional put sends that read after its upload
has started, which fixes the upload's pool, and before the completion. So no entry is completed outside the first pool.

| Rejected | Reason |
| --- | --- |
| New trials after a closed connection, since adding a pool restarts MinIO | A reverse proxy hides the restart. |
| `ListMultipartUploads`, which is never truncated with several pools | It needs a permission that the manual does not ask for. |

**Cost.** 320 requests at each start on MinIO, 4 a second while a node commits, and one beside the part of each conditional put.

**Limits.** A pool with under 1% of the free space can escape the trials at the start, although it then gets as few entries. The read was run against the release of
2025-01-20. A node whose first answer was not 416 relies on the trials alone.

**Tests.** `minio_with_two_pools_is_refused_at_every_start` and `minio_that_gets_a_second_pool_is_refused_by_a_running_node`.
