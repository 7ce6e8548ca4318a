# Neighboring shards on one owner

**Problem.** On 4 billion rows a search [made 24 peer calls](time-budget.md), which were over half of its CPU time, and [tuning each call](call-batches.md) had gained 10%. Branches had the arbitrary order of
k-means, and each shard had an owner of its own. So a search that needed 20 shards called half of a zone of 25 nodes.

## Fewer rounds

These are the rounds of 794 calibrated searches on 20M x 64 in 64 shards, a fifth of them cross-modal, traced on one node.

| Clusters of the search | Searches | Shards of the seed round | Shards of the second round; those with a scanned cell | Searches with a third round; its shards; those with a scanned cell |
| --- | --- | --- | --- | --- |
| Under 250 | 597 | 1.1 | 9.6; 6.5 | 63; 17.7; 12.9 |
| More | 197 | 1.8 | 47.9; 39.8 | 38; 47.7; 42.5 |

| Option | Verdict |
| --- | --- |
| No third round | It would save 15% of the shard visits. But 66 of the 106 further rounds follow the move to a stratum with a higher effort, which the features of the second round decide, and those found 0.8 better results each |
| A third round only for the owners that have work | 73 to 89% of its shards have some |
| No seed round | It is one call, and [a first round without a bound](seed-round.md#what-each-parameter-does) needs more |
| Leave out the shards with a single opened cluster | They are 23% of the second round's shards, and hold 3.4% of the results |

**Wrong guess:** that a calibrated search knows its effort in advance. Its vector gives only the least effort. None of these was built.

## Placement

No machine here holds 4 billion rows, so a NumPy model stands for them: 2 million generated rows as the clusters, in 1,414 branches and 954 shards. A stored-like query opens its 120 nearest, and a cross-modal one 1,500.
The figures are means of five placements on 25 nodes a zone. A *share* is the shards of one node.

| Order of the branches; shards a group | Owners of a round: stored-like; cross-modal; a fifth cross-modal | Calls for the hedge of one call | A node is lost: shares that move; most to one node | Its load on its busiest replica |
| --- | --- | --- | --- | --- |
| Arbitrary; 1, as before | 12.8; 24.9; **15.2** | 3.3 | 1.6; 0.19 | 12% |
| Arbitrary; 7 | 11.4; 24.8; 14.1 | 2.4 | 2.1; 0.39 | 24% |
| By similarity; 1 | 11.5; 24.7; 14.1 | 3.0 | 1.6; 0.19 | 12% |
| By similarity; 4 | 8.9; 24.1; **11.9** | 2.3 | 1.9; 0.28 | 19% |
| By similarity; 7 | 8.3; 23.8; 11.4 | 2.0 | 2.1; 0.39 | 24% |
| By similarity; 16 | 7.7; 23.4; 10.8 | 1.7 | 2.2; 0.48 | 46% |
| By similarity; one range a node, the same in all zones | 7.2; 22.8; 10.3 | 1 | 9.9; 0.86 | 100% |

With 8 nodes a zone, groups of 4 take the owners from 6.9 to 5.9. Under Zipf traffic, the busiest of 25 nodes has these multiples of the mean:

| Shards a group | Calls | Opened clusters |
| --- | --- | --- |
| 1, as before | 1.14 | 1.44 |
| 4 | 1.19 | 1.71 |
| 7 | 1.21 | 1.94 |

So at 4, the busiest node gets 18% fewer calls and 19% more clusters. **The groups lower the mean cost of a search and the owners that it waits for. They do not unload the busiest node.**

| Option | Verdict |
| --- | --- |
| Groups of 2 shards at 64, and one more for each doubling, so 5 at 954 | Chosen. Larger ones gain little, and concentrate popular topics and failovers |
| A group size that follows the number of nodes | One lost node could move nearly all shards of its zone. Not built |
| The same placement in all zones | A hedge is one call, but one replica gets the whole load of a lost node, and a popular topic is on the same nodes everywhere. Not built |
| Copies of hot shards | The memory that they need is that of the next generation, and a busy owner already [spills to another zone](failover.md#four-causes). Not built |
| Groups without zones | Plain rendezvous hashing has no equal shares, and fewer keys would make them more uneven |
| Order: each branch is followed by the nearest one that is left | Chosen, at 11.1 owners with groups of 8. It is 8 lines |
| Order: Ward's or average linkage; recursive bisection | 11.0 or 10.9; 11.6 |

All shards of a group have one key. The [matching of a zone](zones.md) then gives the group to one node, and splits it only when that node's share is full, so it needed no change. The order changes only
the map from clusters to ids, which the model has always stored. An existing table gets it with its next rebuild. A table with fewer than 64 shards, or about 2 million rows, has neither.

## On processes

20M x 64 in 64 shards, on 16 processes in one zone at 800 searches a second, without audits. The machine was overloaded, so only counts are given, of one run each.

| Order; shards a group | Opened clusters | Calls a search | Busiest node over the mean: calls; CPU time |
| --- | --- | --- | --- |
| Arbitrary; 1 | 216 | 11.4 | 1.20; 1.18 |
| By similarity; 1 | 209 | 10.9 | 1.17; 1.15 |
| By similarity; 2 | 209 | 10.3 | 1.29; 1.12 |

The first row is another build of the same rows, with its own calibration: recall 0.973 and 0.975 for cross-modal queries, against 0.964 and 0.971, on 300 samples each. So only the last step, of 6%, is free of
that difference, and the placement does not change an answer. Two more builds on another machine had 11.2 to 12.1 calls before, 12.0 to 12.3 with groups of 2, and 10.4 to 11.0 with groups of 4, audits included:
**with 4 shards a node, the gain is as small as the difference between two calibrations.** The model's 21% has not run on a large table.

With two zones of 8 and a node killed at 300 searches a second, no search was refused, or failed on another node. Groups of 1 and 2 had 7.7 and 7.1 calls, 16 and 74 store reads, and 83 and 100 ms as the p99 of the worst 5 s, in one run each.

## What stands in the way

A cross-modal search opens clusters on nearly every node under any placement, and a fifth of the searches make 40% of the calls. [The cost of a call](wake-ups.md) is the larger lever.
