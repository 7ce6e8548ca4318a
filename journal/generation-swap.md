# A generation swap without memory for two

**Problem.** The planned nodes for 4 billion rows have 61 GB for the index, and a swap needed 62. The next generation got what the current one left, so
at the commit a node with memory for 1.3 generations had 70% of its shards on disk only, on every replica at once. In a prototype's runs on 20M x 64 at 60% of the
peak, that refused 318 and 419 searches within 3 s, and the worst second had a p99 of 428 and 631 ms.

## Options

| Option | Verdict |
| --- | --- |
| Load one replica of the next generation only | Rejected [earlier](warm-up.md): a failure just after the commit finds no replica |
| Zone by zone: one zone replaces its codes while the other serves, then the commit | The study's proposal. One zone scans everything, twice, so a cluster at half of its peak is saturated. It needs a second rule for clusters without zones, a third for one zone, and a coordinator of the phases. Not built |
| Shard by shard: each shard of each generation has one primary among its owners | Chosen. Each node is the primary of half of its shards, so the load stays even, and only the shortage moves. One rule covers zones, plain replicas, a single node and failures |
| A commit for each shard | Impossible: the generations have different clusters, so a search cannot mix them |

The indexer sends one more hint, after the calibration and before the last deltas. Nodes then grant memory to their primary shards of both generations first.
No node waits for another: the primaries of the current generation are loaded already, so a replica can yield at once. Searches find the primary through the
declines that owners already used for shards that they are still loading. That costs calls, and nothing else had to know about swaps.

- Primaries take turns among the shards that have the same owners. A choice by hash is binomial: of 8 shards, a node is often the primary of 6, in both generations.
- They are chosen once, at the hint. A node that replaces a lost one becomes an owner before it has loaded anything, and must not be yielded to.
- A sole owner interleaves the generations, so it has 65% of each at the commit, in place of 100% before and 30% after.
- Demoting a shard copies its heads, 4% of its scan sections. That ran on an I/O thread: a computed 400 to 700 MB for one swap at 4 billion rows. It now runs on the compute pool.

## Measurement

5M x 64, two zones of two query nodes on two shared cores, disk caches, S3 latency, 200 searches/s, one append and one delete a second, `--index-cache-limit 90MB` for
57 MB of scan sections a node. One run each, on a machine with a load average of 60, so only the counts mean much.

| In the 2 s intervals around the commit | Before | After |
| --- | --- | --- |
| Least resident scan sections of a node, MB | 8 | 54 |
| Most file reads a search, in the 4 s after the commit | 2,855 | 1,125 |
| Most peer calls a search | 4.4 | 6.3 |
| Worst second's p99, ms | 244 | 185 |
| Refused searches | 0 | 0 |

The load was too low for the old code to refuse, and seconds far from any swap had a p99 of up to 483 ms. So the goal of a p99 under 100 ms in every 5 s is not shown.

## What went wrong

- The first version kept the record of a finished swap, which made the old generation look prepared when a test offered it again.
- The simulator's new runs with little memory found an older livelock in 6 of 100 seeds, but in none of the first 40. A pending fold's view has no later deltas, so its overlays were
  loaded empty and then extended outside their grant, which dropped their entries, so the next plan loaded them again. They are now built from the head's deltas, and any load that
  misses its grant waits for the retry interval.

## Limits

A yielded shard declines hedges too. So a primary that pauses during a swap delays its searches until it counts as unreachable or the fallback of 1 s begins.

## The memory of a node during a swap

A node loads the next generation, or the result of a fold, beside the current runs, and never evicts those from its disk cache
for it. Loading and calibration use idle cores, and 4 to 10% of the CPU
when there are none. A [rebuild under saturation](measurements/faults.md#a-rebuild-under-saturation) takes about twice as long as without load.

**A swap needs disk space for two generations, but not memory for two.** The next generation gets only the memory that the current one leaves,
apart from its model, directories, heads and overlays, and is calibrated from the disk cache. Then, just before the commit, the nodes divide their memory.
Each shard of each generation has one *primary* among its owners, and each node is the primary of an equal part of its shards.

| Reachable owners of a shard | From just before the commit until the node has loaded the new generation, a few seconds after it |
| --- | --- |
| Two or more | A node keeps the shards of both generations of which it is the primary. It declines those of its other shards that no longer fit, and searches go to their primaries, also in another zone. No search scans from a disk, and all nodes keep an equal load |
| One: a single node, a single zone, or after a failure | The node holds the same share of both generations, 65% with memory for 1.3. Searches read the other shards' selected cells from the disk cache, or whole sections from the store if the node has none |

If a primary fails, the other owner serves its shards from the disk cache. If no commit follows within 5 minutes, the current generation gets its memory back.
`vlake_query_yielded_shards_total` counts the shards that a node has left to their primaries.

For a node that holds the whole index, the cost of a swap depends on its memory:

| The memory for the index holds | Searches call peers |
| --- | --- |
| Two whole generations | Never |
| One, and the owned shards of the next | From the swap until the other shards are loaded. Their memory is handed over 0.25 s after the swap |
| Less | Also while the next generation is loaded and calibrated, for the shards that had to make room |

Calling peers about halves a node's capacity. On a large query node, the memory for the index is about 0.7 times
`--memory-limit`, less 3.5 GiB.
