# Loading shards without a stampede

**Partly superseded.** [One store limiter](store-limiter.md) has replaced the pacer, and a new node now [serves before it has loaded its whole share](scale-out.md).

**Problem.** 32 query machines that started at once on 250M rows served almost nothing. One had read 29 GB, seven times
its share, and freshness probes timed out.

**Wrong guesses.** The suspects were the optional copy of the whole index, and shares computed from an incomplete
membership. The index did not fit, so the first was impossible, and the second lasts under a second. The cause was
`select_holders`: it listed members until it had passed two *ready* ones. While all were warming, every node held every
shard, and the first two that became ready owned the whole index.

| Change | What it does by itself |
| --- | --- |
| A node loads by its rank among all members that are not draining. A previous owner keeps what it has, and loads nothing | The fix. Eight nodes that start together load each shard exactly twice (`nodes_that_start_together_read_only_their_shares`). 16 machines on 100M rows each read its share, 0.7 to 2.1 GB |
| Loads are cancelled when the plan changes | The first node, which sees itself alone, no longer finishes 8 shards. Not measured |
| The pacer: halve the reads in flight when a small request is 40 ms late, else add one | 16 machines ended at limits of 6 to 12. Its effect on probe latency was not measured |
| An owner declines the shards that it has not loaded | A dead node's successors become owners before they have loaded anything. No search reads the store then (`replica_serves_a_shard_until...`) |

The first version of declining applied to a whole request, and only if all its shards had a replica. After a removal
nearly every request has one shard without, and the p99 of that second was 1,250 ms. It is now decided for each shard.

Two alternatives were not built. Advertising each node's loaded shards costs a message between every pair after each
change. Keeping a dead member as "draining" for a fixed time is wrong for a share that takes minutes to load.

Rendezvous hashing is uneven: with 64 shards on 16 nodes, the largest share was 1.6 times the mean. A bounded-load
assignment would fix that, but it moves shards between bystanders in each intermediate view, so only [zones](zones.md) use one.

**After "ready".** The first second of a load run had a p99 of 250 to 400 ms. The kernel grows the descriptor table on the
first burst of connections, and each doubling waits for a grace period in a process with several threads. The table is now
sized before the first thread starts. The gain was not measured by itself, and between machines the first second is still
slow, probably from connection setup and TCP slow start.

**Small memory.** Completing an overlay read each delta's directory and block for each cluster, one after the other. The
directories are now read once a round and the blocks together; simulator seeds 6864 and 100717, and 1,500 others, pass. A
round's reads of refine sections also overlap its reads of scan sections now; the cold k = 1,000 search was not timed again.

Reading scan sections from the disk cache inside the scan's own job did not remove the cliff at 64 dimensions. Searches a
second with `vlake-bench paths`, by the query engine's memory as a share of the index: 34,700 with all, 11,600 at 1/2,
9,900 at 1/3, 3,300 at 1/4, 1,330 at 1/5. A section that is not resident is read and checksummed whole, 46 KB, in every
round, although opening a cluster needs its first 1.5 KB and a scan a few cells. The next step is to keep those heads
resident and read cells by range, which needs a `ScanSection` that is not one buffer.

**A busy node never finished.** No rebuild of a large table was published in 300 s at 85% of the peak. The guess was that
background threads starve, but niceness 10 leaves them a tenth of each core. The pacer also halved its reads while searches
queued, and at zero it stopped the shards that a node does not own, for which a publication waits. After a swap that was
self-sustaining: a node without those shards calls its peers, which keeps it overloaded. The pacer now keeps one read for each
core, and loads of the current generation ignore the queue. Two one-core nodes at 1.1 times their capacity then published a
rebuild of 4M rows after 41 s. Their calibration timed out, and kept the previous effort.

**Two generations.** A node cannot serve both sides of a swap at full speed with memory for less than both, because nearly every
search touches a missing shard. So it keeps the current generation whole as long as the next one's owned shards fit beside it, and
hands the memory over 0.25 s after the swap; at once would send the searches in flight to the store. Fixed caps on the buffers
raise the index's part of a 28 GiB limit from 14.5 to 16.5 GiB. Loading only one replica of the next generation would save more,
and was rejected: a failure just after the swap would find no replica. Only tests have checked the handover.
