# Short-lived standalone nodes kept a purge from ending

**Found by** an independent tester (a model) of the fix that makes [a purge wait for standalone nodes](purge-ends-before-standalone-node-evicts.md), which caused it.

**Symptom.** While standalone nodes that each lived for 3 s overlapped, `purge --wait` did not return in 150 s. Each start of such a node turned `done` back to
`caches` for 5 s. Beside a cluster without an index node, a standalone node could report `caches` without end.

**Cause.** A standalone node wrote its first record at once, with no purges, and the next one 5 s later. The record of a killed node counts for 20 s more.
Only an index node wrote the cluster's record.

**Fix.** A node first evicts for the purges that are already collected, and then writes its first record. Until then it counts as a stopped node. It writes
each change at once. Without an index node, a query or ingest node writes the cluster's record.

**Cost.** A purge does not wait for a standalone node before its first record, which is at most 5 s late. A node that needs longer to read all logs and evict
writes an incomplete record then, and still turns `done` back to `caches` until it has finished, or until 20 s after it is killed. On a standalone node, so does
the first member of a cluster, until it is ready and has written the cluster's record.

**Tests.** `purge_ends_and_stays_done_while_short_lived_standalone_nodes_start` and `purge_is_done_on_a_standalone_node_beside_a_cluster_without_an_index_node` in `vlake-node`.

**Later.** A slow start still revoked `done`, as `purge_stays_done_while_a_slow_standalone_node_starts` showed. [Cache leases](../../cache-leases.md) have replaced these records, and that test passes.
