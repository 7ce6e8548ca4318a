# One loop for the calls of a round

**Problem.** The dispatch was a recursion: each call held its own hedge, and each hedge and failover called the dispatch again. Each call had two timers, and nobody could tell which
waits add up. The analysis of [one failed history check](bugs/searches/searches-time-out-beside-killed-and-resumed-nodes.md) found two that can, though they were not its cause: a call kept waiting for a peer that
the view had marked unreachable, and after late answers had raised the median, each step of a failover could wait 1 s.

## Design

`fan_out/distribution.rs` has one list of items and one of running attempts. Its loop gives each item without a live attempt to `select_replica`, and waits for a reply or
for one timer. `HedgePolicy` is a pure function from a call's status to a verdict. `PlacementMap` is immutable, and the declines moved to what a node knows about each peer.

| Rule | Before | Now |
| --- | --- | --- |
| The view marks the owner unreachable | The call waited for its 1 s of silence | It fails over at the next check, within 125 ms |
| An owner answers other calls, but not this one | 1 s in each round, so three rounds missed the deadline | At most a third of the search's remaining time |
| A silent owner, after late answers have raised the median | Up to 1 s for each owner | The same third |
| A hedge whose owner hangs too | It was dropped at the failover, and sent again | It is a call like any other, with its own verdict |
| A hedge that is split over several replicas | It counted when all had answered | The first answer cancels the late call. An item whose hedge then fails may go to the first owner again |
| A node's own scan | It ran in the order of the shards, and so before some requests were sent | It runs after all requests |

## What failed

**A third of the remaining time, without a floor.** Near the deadline, every call on a full link then counted as stalled, and the search read the store over the same link: 22 and 567
store reads in two tests of `distribution/tests.rs` that allow none. A call now always gets four times the latency of the last answer from any peer. That value, unlike the median,
forgets a resumed peer's late answers with the next fast one.

## Placement

A prototype compared the placement by rendezvous hashing with *regions*, which are balanced k-means groups of branches, on traces of 50M x 64 and on a model of 2 million clusters.

| Table, nodes a zone | Owners of the opened clusters: hashing; regions | Busiest node over the mean, Zipf: hashing; regions; regions with 10% copies |
| --- | --- | --- |
| 50M x 64, 8 | 7.1; 5.3 | 1.18; 1.44; 1.04 |
| 50M x 64, 25 | 14.8; 10.5 | 1.77; 2.42; 1.14 |
| 2M clusters, 8 | 8.0; 7.3 | 1.15; 1.39; 1.00 |
| 2M clusters, 100 | 84; 51 | 2.82; 5.81; 1.07 |

Regions save 10 to 40% of the calls and raise the skew, which only copies of hot shards remove. That pays above about 25 nodes a zone, and was not built. [Small groups of neighboring shards](shard-groups.md) were built later.
