# A purge ends while a node that is cut off from the store caches the rows (open)

**Found by** an independent tester (a model), as a lead.

**Symptom.** A query node with a disk cache loses its connection to MinIO, and keeps running. A purge on another node reports `done`, and that cache still holds the
index entry of the purged row. `docs/erasure.md` promises that no cache of a running node does.

**Cause.** The phase `caches` asks the members of the view, and the standalone nodes with a recent record. A node leaves the view when its heartbeat is 20 s old.
It learns of a purge only from the table's log, so it cannot evict before it reaches the store again.

**Why it is open.** No fix was tried. The others cannot tell such a node from a stopped one, for which a purge must not wait. So the node would have to empty
its own caches before its heartbeat expires, and then every outage of the store would empty all caches of the cluster. Check that `/readyz` succeeds on every
node when a purge ends.

**Test.** `test_purge_erases_the_cache_of_a_node_that_is_cut_off_from_the_store` in `python/tests/test_minio.py` is an expected failure. It passes if the node keeps its connection.
