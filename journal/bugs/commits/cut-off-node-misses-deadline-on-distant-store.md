# A cut-off node misses its deadline on a distant store (open)

**Found by** an independent tester (a model).

**Symptom.** MinIO is 120 ms away, and a node cannot reach the busy committer. 6 of its 11 appends got 503. At 200 ms, appends got 503 without any fault.

**Cause.** Its post, the committer's pause, its reads and its own put are in sequence, and each durable put takes several round trips.

**Why it is open.** [The earlier fixes](cut-off-node-starves-behind-busy-committer.md) have shortened that chain. The remaining requests [keep writes from being lost](../../minio-durability.md).

**Test.** `node_that_is_cut_off_from_a_busy_committer_commits_in_time_with_a_round_trip_of_150_ms` in `vlake-catalog` is an expected failure.
