# The query path

**Partly superseded.** Later entries have the present [admission](overload-control.md), [hedging](flat-dispatch.md), [memory plan](index-memory-plan.md) and [kept answers](kept-answers.md).

The index search costs 0.1 to 1 ms, so everything around it has to cost microseconds, and no search may wait for a
store read. [docs/queries.md](../docs/queries.md) describes the result. Unless stated otherwise, rates are from
`vlake-bench live` on a 32-core AMD EPYC machine that ran nothing else, with three alternating runs of each variant.
*Peak* is the highest rate with a p99 under 100 ms and no refusal.

## Views instead of a cache lookup for each cluster

A search probes 80 to 200 clusters, several times each. A shared cache would cost a hash, a lock and a reference count
for each. Instead, each snapshot has a *view* that holds its shards, and a round borrows from it. Cached objects belong
to views, so releasing an old generation needs no rule of its own. The cache remains for sections that are not
resident.

In a profile of the live job (2 million x 64, 1,500 searches a second, on a busy machine), this crate's own code was
2.4% of the samples and the catalog 1.4%. The directory's binary search was another 2.1%, and became a table lookup.
The index, its kernels and their allocations were about 70%, the kernel 19% and HTTP 3%.

## Inline or on the pool

2 million x 64, one node of 4 cores:

| Short searches run | Peak, searches/s | p99 at 70% of peak | CPU a search at 70% |
| --- | --- | --- | --- |
| on the I/O thread | 9,375 / 8,750 / 6,875 | 5.4 / 5.0 / 7.4 ms | 441 / 482 / 627 µs |
| on the compute pool | 9,062 / 8,750 / 8,750 | 10.8 / 5.3 / 11.6 ms | 510 / 501 / 557 µs |

The guess was that the handoff would cost a large share. It does not at 0.4 ms a search: the peaks overlap. Inline has
the lower latency (p50 1.6 to 2.0 ms against 2.0 to 2.4 ms), so it stays. `max_inline_value_count = 0` selects the pool.
Both rows slow down from run to run for the reason under "Deletes" below.

## Overlapping the freshness probe

A search runs on the cached head while the probe is in flight. An answer could be kept after a delete that hides none
of its rows, but the stop rule depends on the rows that it has seen, so a pinned repeat could then differ. The answer is
therefore kept only across appends and merges. Two mistakes on the way: the speculative search must be dropped before
the second one starts, because it may hold a load lock; and its error must not be returned once the head has moved,
because the cached head may have expired.

## Shard maps

10 million x 64 on 6 nodes of 2 cores, none of which can hold the whole index. *Viral* sends 80% of the in-distribution
searches to one query.

| Map | Peak, Zipf | Calls a search | Peak, viral | Calls a search | Busiest node over the mean, viral |
| --- | --- | --- | --- | --- | --- |
| neighboring | 5,812 / 5,812 / 5,062 | 9.2 to 9.5 | 5,812 / 4,312 / 2,906 | 9.7 to 15.6 | 1.05 to 1.13 |
| hashed | 5,625 / 5,438 / 5,438 | 11.8 to 12.3 | 5,812 / 3,750 / 3,375 | 12.1 to 17.9 | 1.05 to 1.07 |

The expected hot spot did not appear. One search already probes 120 clusters in many shards, each shard has two owners,
and a coordinator picks the one with fewer calls in flight. The peaks overlap, and neighboring needs a fifth fewer
calls, so it is the default; `--shard-map hashed` selects the other. Extra replicas of hot shards were not built. With
hundreds of nodes, one topic would reach a small part of them, and this would need a new measurement.

Fan-out itself is the larger cost: 2.1 to 2.5 ms of CPU a search here, and 1.2 ms on a table ten times as large that
each node holds whole. That is why a node with enough memory holds every shard. The next step would be fewer rounds.

**Deletes.** The load deletes the results of popular queries, and the table was kept between runs. Once a query's
nearest rows are gone, the index asks for a rescore from the data files: 0.01 reads a search in the first Zipf run, and
1.4, 7.6 and 12 in the viral ones. That, not skew, is what lowers the viral peaks.

## Memory that is too small

`vlake-bench paths --rows 400000 --dimension 768 --seconds 1`, 4 threads, one run on a busy machine, with the disk cache
on tmpfs:

| Query engine's memory | Searches/s |
| --- | --- |
| the whole index | 5,110 |
| a fifth of the index, with a disk cache | 3,850 |
| a twentieth, with a disk cache | 217 |
| a fifth, without a disk cache | 20 |

At 64 dimensions the scan sections alone are a fifth of the index, so that limit gave 269 against 6,747. Without a disk
cache, a refined row costs its whole section, because the section has one checksum.

The first version exceeded `--memory-limit 512MiB` (546 MiB). Searches that waited for the read budget already held
cached sections, which the cache had meanwhile replaced. They now reserve first, and delta reads have a budget too. The
same job then peaked at 195 MiB.

## Slow owners

Each round first had its own 1 s wait before reading the store. Owners that answered pings but no scans then cost 3 to
4 s a search, which both the simulator and the history check found. All rounds now share one wait.

## Calibration

Without a time limit, calibrating an index that did not fit in memory held up its publication for two minutes. A flat
8 s then ended with no result at 100 million rows. The limit now grows with the table, and the best effort so far is
kept. Calibration and the monitor together took 0.11 cores with rebuilds back to back on 2 million rows.
[A bound on the work](busy-rebuild.md#calibration) has since replaced the time limit.

## Admission control

A limit on searches in flight cannot work: most of them only wait for the freshness probe, and the backlog sits in the
runtime's queues before any is counted. The signal is the delay of a timer task.

1. Refusing whenever the timer was 30 ms late refused 153 of 600,000 searches on nodes that were 42% busy, after single
   stalls. Refusals now begin after two probes in a row are 50 ms late.
2. One probe for both the runtime and the pool would let one long job refuse searches that never use the pool. They are
   separate.
3. At three times the peak, the timer alone kept the goodput but not the latency (p50 0.5 to 1.7 s). A timer wakes into
   its worker's queue of 256 tasks, ahead of the backlog in the global queue. An overloaded node now also refuses while
   that queue is deep.

   This last change was measured only on a saturated machine, where a node got 0.7 to 1.3 of its 2 cores, at 12,000
   offered searches a second. Without it (two runs): p50 161 and 127 ms, p99 1.7 and 1.3 s, 4,033 and 2,953 answers a
   second. With it (three runs): p50 36, 37 and 29 ms, p99 0.85, 0.55 and 0.40 s, and 2,073, 1,738 and 3,095 answers a
   second. The latency gain is clear. Whether it costs goodput needs a run on a quiet machine.

4. On quiet cores that rule kept the goodput but not the latency. A search passes through the runtime's queue for its request,
   its probe and each of its rounds, so a queue that is held at 25 ms costs it 25 ms many times. New searches now wait in a
   queue of their own, and start only when a worker has run out of other tasks. Its length gives the wait, so the refusal
   needs no timer. 10M x 64, 6 nodes of one core, S3 latency, one run each:

   | Offered | Rule | Answered a second | p50 / p99 ms |
   | --- | --- | --- | --- |
   | 24,000/s, whole index on each node | Timer and global queue | 10,344 | 117 / 528 |
   | | Start queue | 11,161 | 39 / 344; p99 81 to 99 after the first second |
   | 13,000/s, fan-out | Timer and global queue | 3,733 | 181 / 1,122 |
   | | Start queue, and replicas chosen by their calls in flight | 6,319 | 61 / 199 |

   The queue tolerates 150 ms before its first refusal, so that one stall does not cause any.

## A slow owner

With one node stopped 80% of the time, the p99 was 230 to 500 ms. Its calls raised the mean call time, and so the hedge delay,
until its late answers won and it was never avoided. The delay now follows the median, and a late peer is avoided whoever
wins. Probes through a peer rotate over the probing nodes for the same reason.

"Unexpected end of file" on an idle connection was the load generator's: it reused connections that a stopping node had
closed. It now checks first. A request in flight to a node that is killed still gets that error, and is sent again.

## Threads and shared reads

Concurrent searches share those reads, and rescored vectors stay in the section cache.
Searches take turns for the read buffers, so one with many reads does not delay one with few.
`exact` streams all data files at background priority. Background work holds at most half of the
read buffers, so no other search waits for it.

A node's concurrent `exact` searches of a table share one pass over its files, whatever their snapshots. So do the searches
that stream uncovered files. Both passes [yield to other requests](../docs/storage.md#congestion) when the store is congested.

A short scan runs on the I/O thread that received the request, also if it reads files of the disk cache that are in the
page cache. Long scans, and those that wait for the disk, run on the compute pool. There the reads of a batch overlap.
A [costly search](../docs/overload.md#how-a-node-decides) runs in slices, between which the I/O threads serve the others.
On Linux, an I/O thread that finds itself on the core of another moves to a free one.

## What a node holds, and what it does after a failure

Each shard has two owners, which rendezvous hashing selects. With `--zone`, it has one owner in each zone instead, and the nodes of a zone get equal numbers of shards. A search then calls
another zone only if an owner is slow, has failed, or is over 70% busy and busier than its replica. Use at least two zones with similar node counts. Query nodes without the flag form a zone of their own.

If the indexes of all tables fit in a node's memory, the node holds all of them and calls no other node. On a large query node, the memory for the index is about 0.7 times `--memory-limit`,
less 3.5 GiB. If they do not fit, the memory goes to these parts, in order:

| Part | Where a search reads it otherwise |
| --- | --- |
| Models and the directories of runs | The store |
| The scan codes and attributes of the owned shards' delta rows | The store |
| The scan sections of owned shards | The disk cache, or else the store |
| The attributes of owned shards | The disk cache, or else the store |
| The refine sections of owned shards | The disk cache, or else the store |
| Other shards | Their owners |

**Give a node a disk cache with `--cache-dir` if its share of the index does not fit in memory.** Without one, each refined row costs a store read of its cluster.

Tables that were searched in the last minute come first, so a node can have any number of tables. The first searches of an evicted table read the store, and the node loads it again within 3 s.

Query nodes load a new data file, delta or generation before it is committed, so that no search waits for the store afterwards. A node that missed that message loads the object when it sees the commit.

A node that joins with an empty disk cache [serves its shards](scale-out.md) once it has their scan sections and deltas. The scan sections are about 6% of the index at 768 dimensions, and 18% at 64.
Until it has the refine sections too, it fetches single rows from the earlier owners. It loads everything first if the refine sections fit in its memory, or if no owner has them on disk.

| Event | Effect |
| --- | --- |
| An owner is slow or paused, or a node's own scan waits for its disk | A replica gets the same request, within a retry budget, and the slower call is cancelled. |
| An owner fails or becomes unreachable | Its replica gets the request at once. |
| No owner answers for 1 s | The coordinator reads the shard from the store. Later calls of that search wait at most a third of its remaining time. |
| A node's process stalls, or its cache disk is slow or rejects writes | The node is `degraded` until 5 s after that ends, and the last choice of its peers. It fails `/readyz`, unless over a third of the query nodes are degraded or unavailable. |
| Three reads of the cache disk in a row take over 50 ms | The node logs a warning, and its searches read the store for 5 s before they try the disk again. |
| A node joins or drains | Shards move only when their new owners can serve them. A draining node also waits until they have the refine sections. |
| A node is unreachable for 10 s | Its shards get new owners. The replicas scan them until the new owners have loaded them. |
| A cached or transferred block fails its checksum | It is read from the store again. |
| An index object is damaged or missing in the store | The search fails with `data_loss`, and the node requests a rebuild. |
| The snapshot expires during a search | A pinned search gets 410. Any other starts again on the newest snapshot, up to 3 times within its deadline. |
