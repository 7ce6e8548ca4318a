# A sync missed erasure sets of MinIO, and still does beyond 64 (open)

**Found by** a developer (a model), as a limit of [durable writes](../../minio-durability.md).

**Symptom.** `activate`, a backup and a purge returned while some drives had had no synchronous write. A power loss could then remove copied objects, or bring deleted ones back.

**Cause.** `Store::sync_all` started 64 uploads with fixed keys, which a hash spreads over the sets. That misses one of 16 sets in a quarter of all deployments, and one of 8 in one of 600.
The earlier entry said "once in 600 calls", which was wrong: the keys are fixed, so such a deployment misses that set in every call.

**Fix.** MinIO selects the set by SipHash under the deployment's id, and each upload's id starts with that. So a node computes the hashes, and selects keys that have every remainder of every number of sets up to 64.

| Option | Verdict |
| --- | --- |
| More fixed keys | 64 sets need about 1,000 for the same certainty, at each backup of each deployment |
| Flush each copied or deleted key | Other nodes and programs have written them, and the names of deleted ones are gone |
| Ask for the number of sets | Only the admin API has it, which needs other credentials |
| **A greedy cover of all remainders** | Fewer than 110 keys |

**Cost.** One more round trip, and up to 110 uploads in place of 64, of which 12 run at once in place of 8. A server with other upload ids gets the fixed keys. One with an older hash than SipHash gets keys that are as good as random.

**Open.** No S3 response depends on the number of sets, and each set needs a request of its own. So any fixed number of requests misses a set of some larger deployment. The mount option `dirsync` ends that.

**Tests.** `minio_sync_of_all_objects_writes_to_each_of_37_erasure_sets` on a real MinIO, and `paths_reach_each_of_up_to_64_sets`. `paths_reach_each_of_over_64_sets` is an expected failure.
