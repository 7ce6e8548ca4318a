# A sharded live table on one machine

**Goal.** 12,000 searches a second at a p99 under 70 ms, on 100M x 64 with six query processes of 4 cores in two zones. At 70% of the peak, a killed, restarted or paused node
should cause no refusal, and no 5 s with a p99 over 100 ms. 2% of costly searches should raise the others' p99 by at most a fifth.

**All three are missed.** The [last sections](#the-profile) have the profile and the later runs. At first, `benchmarks/sharded_live.py` ran three times in a row on one table, on a virtual machine of 32 AMD EPYC cores with thin LTO. A rebuild ran throughout, and none
was published during a measured run. No answer had a deleted or repeated row, or an old snapshot. The code had the slices for costly searches, and lacked the larger cache files.

## The peak

| Run | Peak a second | Calibrated share in the trials | Wait for the host's CPUs |
| --- | --- | --- | --- |
| 1, with 45 s of warm-up on a new table | None: the p99 was 132 ms even at 23/s | 0% for the first 50 s, then up to 87% | 283 s |
| 2 | 100, at a recall of 0.973, and 0.971 for cross-modal queries | 88 to 98% | 79 s |
| 3 | 3,750. Held for 25 s, it had a p99 of 71 ms. Recall was not measured | 99.8% or more | 39 s |

- **Learning bounds the first minutes.** The p99 stayed above 70 ms in nearly every trial in which over 1% of the searches were conservative. The search for the peak also lowered the rate,
  and so the number of queries to learn from: the benchmark should learn at a fixed rate first.
- **CPU bounds the third run.** A search took 5.4 ms and 3.9 peer calls, and the query nodes were 85% busy. The goal allows 2 ms. That includes the nodes' background work, and was not profiled.

## Faults and costly searches

One run each, at 2,625 searches a second. The runs with costly searches lasted 8 s.

| | p99, ms | Refused; failed | CPU ms a search | p99 of the costly searches |
| --- | --- | --- | --- | --- |
| No event | 52 | 0; 0 | 4.9 | |
| A node is killed and restarted, and another paused | 258; 631 in the worst 5 s | 2,387; 17, as many as the paused node had errors | | |
| 2% conservative | 56 | 0; 0 | 9.0 | 2.7 s |
| 2% with `k` = 1,000 | 74 | 0; 3 | 10.9 | 6.1 s |
| 2% with a filter on the id | 307 | 482; 5 | 15.6 | 10.5 s |

The seconds of the refusals were not recorded. On four one-core nodes and 12M rows, 413 of 453 refusals came between the dead node's removal from the view and 3 s after its restart. The
likely cause is that its successors then load its shards. The failures beside costly searches were not examined.

## Rounds

On 12M x 64, a calibrated search has about 0.25 rounds after its second. A quarter of those come from its move to a stratum with a higher effort, and nearly all others from a target
of cells that has grown. Such a round lowers the priority of the cells in every opened cluster, so any owner may have new work. Only about 5% of them add clusters alone. Leaving
out the other owners there would save few calls, and was not built.

## Rooflines

Measured with C programs on one core of a busy virtual machine, on the files of a node's disk cache.

| Operation | CPU, µs | Wall time, µs |
| --- | --- | --- |
| A bare TCP exchange over loopback | 71 | |
| A read of 512 bytes from the page cache: one hot block; random blocks | 0.55; 1.1 to 1.3 | |
| The same after the files' pages were dropped, in batches of 1; 8; 64 | 52; 19; 13 | 146; 71; 56 |

A prototype measured 130 to 180 µs for a peer call, so four calls are about a tenth of a search. A search of 12M x 64 makes 292 reads: 0.35 ms from the page cache, but at least 3.7 ms
without it. **So with a page cache much smaller than the index, the reads cost more than the rest of the search,** and only fewer reads can help much. Whole searches were not timed in that state.

## The profile

40M x 64, calibrated, on three nodes of two Zen 3 cores in one zone, without LTO and on a busy machine. These are single runs of about 10 s, at 900 to 1,500 searches a second.

| State | CPU ms a search |
| --- | --- |
| Disk caches on tmpfs | 4.6 |
| tmpfs is read on the I/O thread. It rejects `RWF_NOWAIT`, so each round had run twice | 2.2 to 2.3 |
| And memory for 1.3 generations. Shards get 70% of `--index-cache-limit` and the script assumed 92%, so some cells had come from disk | 1.9 to 2.1 |
| One node with all in memory | 1.0 |
| 18 nodes of one thread on six cores, at 600 a second under `perf`, with 19 calls a search | 6.0 |

**Wrong guess:** that the 5.4 ms were the node's overhead. With caches on ext4, that memory and a calibrated table, the same commit took 2.65 ms on 100M rows. Whether the first runs
had their caches on tmpfs was not recorded.

| Part | Share of the second state, % | Floor |
| --- | --- | --- |
| The index | About 50 | |
| Refine reads: 80 for a stored-like search and 500 for a cross-modal one, at 1.5 µs each | 12 | 1.1 to 1.3 µs each |
| Reads of cells, until the memory was corrected | 5 | None |
| Sockets, TLS and wake-ups | 12 | A bare exchange for each call |
| Allocation and copies | 7 | |
| Serialization | 2.5 | |
| Audits | 6 | |

On the single node, the index had 75%, the response's `writev` 4%, the probe of a directory store 3%, and the lookup of sections 2%. None of these was changed.
The 0.2% of searches that stayed conservative had a fifth of all scanned rows.

| Change | By itself |
| --- | --- |
| A node starts its scans on the compute pool while over a fifth of them miss the page cache | With one node's pages dropped five times a second, that node took 1.98 and 1.97 ms a search before, and 1.86 and 1.71 after. It took 0.9 to 1.1 ms with its pages |
| A round is split by the ranges of its shards. Each owner's part had visited all probes | Not timed. It was 1.1% with three owners |
| A costly round is cut into slices in one pass | Not timed. Halving it was 0.7% |
| The predicted cost counts disk reads, which are most of a round with `k` = 1,000 | Not timed |
| A calibrated search with a `k` of up to 100 is costly only at four times the threshold. 0.5% of the usual traffic had waited behind all costly searches | Not timed |
| A filter loads the columns of 32 shards at once | Not timed. Polling the loads was 4% |
| The bounds of the peer limit grow with the threads. Machines of 8 cores had refused 1.1% while a third busy | Not timed |
| Costly searches queue for reads apart, and filters' columns take at most half of the buffers | A unit test shows the order. Processes did not show a gain: beside filters on the id, 2 of 12,000 searches were refused before, and 3 and 2 after. The case with 4% was not repeated |

Estimated from the profile, and not built: merging the reads of one cell (2%), a cache of hot rows (6%, under skewed traffic only), a memory map (9%, with the [known drawbacks](disk-cache-reads.md#a-memory-map)),
and a tick that batches frames (4%, and nothing in a large cluster).

## Later runs on 100M rows

All on 32 Zen 3 cores with thin LTO, a calibrated table, and caches on ext4.

| Commit | Peak of 3 s | CPU ms a search | Remark |
| --- | --- | --- | --- |
| f314bfcf | 5,312 | 2.65 | Recall 0.991, and 0.957 for cross-modal queries |
| cb1804de, with all but the last change above | 2,422; 6,562; 5,156 | 2.6; 3.4; 3.8 | Recall 0.987 and 0.977 in the first, which failed at 2,500 a second with a p99 of 71 ms |
| 06256917, with a faster index and probe, and a slowed rebuild | 10,500; 9,750; 7,125 | 2.2; 2.7; 3.1 | [The docs](../docs/performance/cluster.md#a-sharded-live-table) have these runs |

So the changes above gave no measurable gain on a warm ext4 cache. Each later run on a table is slower, and two causes were not separated:

- The nodes got new ports in each run, and so other shards. Their caches grew from 25 to 71 GB. The script now keeps the ports, and was not run again at this size.
- The load deletes the results of popular queries, which then scan more and rescore from the data files.

| 2% of the searches are | The others' p99 in ms; refused: f314bfcf at 3,719/s | cb1804de at 1,695/s | 06256917 at 6,030/s |
| --- | --- | --- | --- |
| None | 47; 0 | 51; 0 | 48; 0 |
| Conservative | 48; 0 | 49; 0 | 52; 2 |
| `k` = 1,000 | 51; 0 | 50; 0 | 371; 7,144 |
| A filter on the id | 303; 410 | 50; 331 | 50; 1,752 |

On 40M rows, the refusals beside filters had the reason `store`: searches that rescore met the queue of the columns' reads. One run of seven beside `k` = 1,000 collapsed there too, with the reason `peers`.
It ran under `perf`. The other six had a p99 of 62 to 100 ms, and refused 0.1%. The suspect is the urgent measurement of the new class, whose rounds are not sliced; that was not verified.
The few failures are probably the usual traffic's conservative searches, which wait for seconds behind the costly ones until the client's timeout.

## 768 dimensions

The goal is 8,000 searches a second on 10M x 768. [The later runs](time-budget-768.md) have their own entry. The first, of c5a7b20e, found no rate with a p99 under 70 ms. The calibrated share fell from 99.2% to about 85% while the benchmark lowered the rate, and no node logged that
a stratum had returned to the conservative path. The load deletes the results of popular queries every second, which may make those escalate. That was not checked.

2M x 768 on six processes of one core failed in the same way, with 1f584e95 on a busy machine. At 300 searches a second, 96% were calibrated, and a search took 27 ms of CPU time on average. Each slow conservative search had scanned all rows.

| Part of that profile | Share, % |
| --- | --- |
| Kernel. Its largest functions copy from and look up the page cache, for the reads of the disk cache | 53 |
| Index | 18 |
| Checksums | 5 |
| TLS, serialization and the transport | 1.3 |

So the peer calls do not bound it. What stands in the way is the number of conservative searches, and the single rows that they read from the disk cache. The profile does not separate those searches from the measurements of their class.
One process with the whole index in memory also had only 86% calibrated, just after a calibration with 10,000 queries of each class. So the share does not depend on the sharding.
