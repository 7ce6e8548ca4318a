# Cache leases

## The problem

The last phase of a purge asked the members of the view to evict, and read the records of the standalone nodes that had written one in the last 20 s. The status
was computed anew at each call. That had two faults:

- A node that was [cut off from the store](bugs/purge/purge-ends-before-cut-off-node-evicts.md) for 20 s counted as stopped, so a purge was `done` while that node cached its rows.
- A [slow standalone node](bugs/purge/short-lived-standalone-nodes-block-purge.md) turned `done` back to `caches` when it started.

No node can tell a stopped peer from one that is cut off. So a purge must wait forever, or the peer must give up its caches by itself at a time that both know.

## Options

| Option | Result |
| --- | --- |
| A node clears its caches before its heartbeat expires | Rejected earlier: each outage of the store of 20 s would empty all caches of the cluster. |
| A purge waits for every node that has ever run, until an operator removes it | Rejected. It needs no clock, but each killed Python process would block all purges for good. |
| A separate lease of an hour, and a committed completion | Chosen. An outage under 44 minutes clears nothing, and a killed node delays a purge by an hour at most. |

## The protocol

1. Each node puts `_cluster/leases/ADDRESS@ID` before it serves, and again every minute.
2. Each node follows the logs of all tables. When it reads that GC has collected a purge, it evicts, and adds the purge to its lease.
3. It then lists the leases. If each has the purge or has expired by the store's timestamps, it commits `CompletePurge`. The last node to acknowledge does so at once.
4. A node takes its lease for lost after three quarters of the duration, counted from before its last successful put. It then drops its views, its
   disk cache and its sampled queries, and restarts its index work. The last quarter is the slack for its clock and for that work.

A node whose lease appears after a listing reads the log after that, so it finds the old objects deleted. A node checks the deadline before it extends it, so a put
that succeeds after a pause does not hide the loss.

This replaces the call `query.evict_purged_rows`, the records of the standalone nodes, the record that one member wrote for the cluster, and a periodic eviction.

## Decisions on the way

- **The completion is state, with "done" as its default.** The state records only that a purge still waits. A purge that an earlier release has collected is
  therefore done after the upgrade, without a conversion.
- **An address proves nothing.** At first a member that started ended the leases of earlier members with its address, so that a restart delayed no purge. But the earlier member may run on
  a machine that is cut off, and a purge was then `done` while it cached the rows. The lock file below covers a restart on the same machine. After a reboot, or in a new container, a purge waits for the
  lease or for `release-node`. A lease has a random id, which the status shows when an address is ambiguous.
- **The first lease lasts 20 s,** and the node extends it as soon as it has started. A process that is ended during its start has no chance to delete it.
- **A node without a lease may cache while it reads the log.** The first idea was to keep its caches empty until it has a lease again. Then a store that is full for an hour would make every
  search cold, and the index would be loaded and dropped in a loop. Such a node now probes each log every second, evicts after a purge like any other, and clears a
  table whose probe fails. At first no purge waited for it, so it could evict after `done`. A completion now waits 3 s after the collection, which covers two probes. Waiting only beside an expired
  lease was rejected: that object is deleted later, and a node whose first put has failed has none.
- **A lock file proves that a process has ended.** A node that was killed and started again at another port, as each Python connection to a store is, delayed purges by an hour. Each node now locks
  a file in the temporary directory, and a node that can lock another's file deletes that lease. A process id in the lease was rejected, because a missing process proves nothing between containers or cloned
  machines. A killed node leaves its empty file until a node of that store finds it.
- **A restart keeps the part of the disk cache that the current index refers to.** Deleting all of it would be simpler, but a rolling restart would then read the whole index
  again. The node removes the rest before it is ready, and after 60 s at the latest, also if it could not open all tables.

## What failed

- **The wall clock as a second deadline.** The monotonic clock stops while a machine is suspended, so the first version also compared the wall clock. In the simulator,
  the test of wrong clocks then cleared the caches and restarted the index work of healthy nodes, and one bad time server would do that to a whole cluster. The lease now adds
  the difference between Linux's `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`, which is the time in suspension and which no time server changes. The test has a host that reports such a time; no real machine was suspended.
- **The restart of the index work panicked,** because the indexer registered its service a second time. A standalone node that resumes that work after a cluster has
  stopped takes the same path, so it had this bug before.
- **The tests searched the disk cache for a whole id.** A checksum between two blocks divides about one id in 20, and the search then found nothing before the purge. They search for each half.
- **A query node with a disk cache never acknowledged beside an unreadable table,** because it kept the objects of the tables that it had not opened. That now holds only during its start.
- **Retrying the lease's deletion for 5 s** made each stop during an outage that slow. It is tried three times now.

## Cost

A node puts one object a minute, and a standalone node no longer one every 5 s. A node with only the ingest role now follows all tables. While a purge waits, a cluster
reads all leases about every 2 s, and so does each status call. A purge has one more commit. None of this was timed.

## Tests

`cache_leases.rs` in `vlake-node`, `python/tests/test_cache_leases.py`, and the MinIO test of the first bug above. The simulator's nodes have leases of 20 s, so its crashes and outages let
some expire, and it still requires that each purge ends.

## A node that can read but not renew

A node that can read the store but not renew its lease fills its caches again. It reads each table's log every second, so it evicts a purge's rows within
those 3 s, and it clears its caches if a read fails.

## The lease's schedule

A lease is rewritten every minute or eighth of its duration, and when it changes. It is deleted when the node stops, or after ten durations. A node overwrites `_cluster/listing-time` before it lists the leases.
