# Nodes with spare cores loaded moved shards without a pause

**Found by** the developers (models), in [the second run on 4 billion rows](../../scale-run-cell-map.md), on `3611df29`.

**Symptom.** At 5,000 searches a second on 25 nodes a zone, one node was destroyed, and later another hung for 25 s. Nothing was refused. The p99 stayed at 52 to 76 ms for the first 10 s, in which the other zone served the node's shards. After its removal from the view, the p99 was 101 to 215 ms for 10 to 14 s, and the slow searches spent 91 ms in their later rounds. With the hung node, the median rose from 26 to 40 ms.

**Cause.** In those seconds about 12 nodes of the zone each read 250 to 380 MB/s from the store, and their hosts' system time about tripled. The [pacer](../../failover.md) allows 32 to 96 MB/s on such a node, but its pauses
began at a utilization of 20% and had their full length at 40%. These nodes computed for 14% of their time. Spare cores do not protect a search that waits for the slowest of 18 calls.

**Wrong guess: the successors evicted refine sections that searches needed.** They did free about 2 GB each, but mostly together with the scan sections, so of shards that had moved on to other nodes.
Only two of them read much from their disks during the hang, and hardly any after the destruction, which was as slow.

**Fix.** The pauses of a *takeover* begin at 2%, and have their full length at 10%. That is the load of a current shard that the node owns and does not serve yet, while another owner is reachable and has not just declined it.
No search waits for such a load. A shard without that replica keeps the earlier limits.

**Cost.** The largest takeover of that run, 4 GB, takes a computed 42 to 125 s instead of 14 s. Its shards have one replica meanwhile, and their scans cross zones.

**Not shown:** the p99 with the fix, which needs many machines. The load of a next generation keeps the earlier limits, because a rebuild waits for it, and no swap has run at this size.
The zone read 45 GB for the hung node, about twice its share, because equal shares also move groups of shards between the other nodes.

**Tests.** `takeover_is_paced_on_a_node_with_spare_cores` and `replica_serves_a_shard_unless_it_is_unreachable_or_declines`. A simulation measures no utilization, so no test covers the pacer together with the loader.
