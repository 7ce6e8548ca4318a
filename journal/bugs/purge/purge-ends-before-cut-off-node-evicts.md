# A purge ended while a node that is cut off from the store cached the rows

**Found by** an independent tester (a model), as a lead.

**Symptom.** A query node with a disk cache loses its connection to MinIO, and keeps running. A purge on another node reports `done`, and that cache still holds the
index entry of the purged row. `docs/erasure.md` promises that no cache of a running node does.

**Cause.** The phase `caches` asks the members of the view, and the standalone nodes with a recent record. A node leaves the view when its heartbeat is 20 s old.
It learns of a purge only from the table's log, so it cannot evict before it reaches the store again.

**Fix.** Each node has a [cache lease](../../cache-leases.md), and clears its caches before that expires.

**Test.** `test_purge_erases_the_cache_of_a_node_that_is_cut_off_from_the_store` in `python/tests/test_minio.py`. Its node now gets a lease of 20 s, because the purge
would otherwise wait for an hour.
