# A purge ended before a standalone node had evicted its rows

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `purge --wait` returned, and the disk cache of a running `--standalone` node kept the erased value for a further 47 s.

**Cause.** The purge asked the members of its node's cluster. A standalone node wrote no heartbeat, and reads the log of an idle table once a minute. A purge through a
standalone node did not ask the cluster either.

**Fix.** A standalone node rewrites a record in the store every 5 s, with the purges whose rows it has evicted. One member writes such a record for the cluster.
The phase `caches` lasts until the record of every live node has the purge. As with a member, a node that is silent for 20 s is not waited for.

**Cost.** A purge beside a standalone node takes up to a minute longer. Each such node puts one object every 5 s, and follows the logs of all tables. One that
cannot write to the store, or that runs 081f52b, is still not waited for. The status of a purge takes one more listing.

**Tests.** `purge_waits_for_a_standalone_node` and `purge_waits_for_each_live_node_on_either_side_and_not_for_a_dead_one` in `vlake-node`.

**Later.** [Cache leases](../../cache-leases.md) have replaced these records.
