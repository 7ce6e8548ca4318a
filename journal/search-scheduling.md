# Costly searches beside ordinary ones

**Problem.** A round ran to completion, in arrival order. In a prototype on six one-core nodes, 2% of another kind of search raised the others' p99 from 57 ms to 87
(conservative), 115 (`k` = 1,000) or 863 ms (a filter on a cold column). Three counters admitted long work, and none of them saw a large `k` or a filter: conservative searches
of 1,024 clusters, wide searches, and long scans. Owners had none.

## Options

| Option | Verdict |
| --- | --- |
| Run long rounds on the threads of niceness 10 | A prototype: the short searches' p99 fell from 69 to 55 ms, but the long ones' rose to 908 ms |
| Put every round of every search into one priority queue | Not built. It adds a shared lock and a wake-up to each round of 99% of the searches, and least-attained-time among equal searches is processor sharing, which has a worse tail than arrival order |
| Slice inside a shard, with one selection of cells and several scans | Not built. Each scan computes the bounds of the whole selection |
| Slices of whole shards, only for searches that are costly relative to the node's mean (chosen) | An owner's part of a round is such a slice already, so no answer changes. Ordinary searches pay one atomic addition a round |

A shard has 1/256 of a table up to a billion rows, so a conservative slice takes 0.5 ms up to about 100M x 64. Beyond that it grows, to an estimated 3.5 ms for the largest shard.
The planning of a wide round is not sliced: it runs on the compute pool, in a turn.

- **Costly is relative.** If all searches take 20 ms, they must wait in the start queue, which holds their delay at 35 ms. The threshold is four times a mean in which each search
  counts with at most the threshold. That has a fixed point while the long searches are under a quarter of the traffic; beyond that it grows until they are ordinary.
  The floor of 5 ms keeps calibrated cross-modal searches ordinary, because their latency is part of the p99.
- **The order** is by arrival time plus four times the predicted CPU time. The smaller search goes first, equal ones keep their order, and a large one cannot starve.
- **The share** is measured in work counts. A slice yields until a pass of the runtime starts no ordinary round, or until ordinary rounds have had three times its cost.
- **Admission** is one budget of predicted CPU time, which replaces the three counters. Owners have a second sum, or the searches that a node coordinates would make it refuse its part of all others.
- **Cold rounds stay whole.** Their parts share a threshold that saves reads, and their loads must overlap. A filter's column starts its load and is decoded in a turn.

## Result

`vlake-bench live --rows 10000000 --s3-latency --no-rebuilds --rate 1200 --seconds 12 --costly KIND`, 64 dimensions, one query node of two Zen 5 cores that was 57 to 60% busy
without the costly searches. Single runs on a shared machine. Each commit built its own table, and the second also has newer classes.

| 2% of the searches are | The others' p99 in ms; refused, cb806241 | With slices | The costly ones' p50 / p99, before | After |
| --- | --- | --- | --- | --- |
| None | 67; 0 | 66; 0 | | |
| Conservative | 106; 0 | 68; 0 | 49 / 240 | 36 / 151 |
| `k` = 1,000 | 92; 158 | 63; 0 | 53 / 176 | 55 / 201 |
| A filter on `id` | 88; 166 | 67; 0 | 22 / 214 | 20 / 207 |

## Refusals near the capacity

**Problem.** No peak of 3 s held for 60 s without refusals. A node that was 90% busy refused 81 searches in one second of 25, although the p99 of that second was 88 ms.

The start queue shed when a delay of 70 ms had stood for 120 ms and the queue *grew*: by four requests in 17 ms. That threshold was set in the simulator, at 400 searches a second. At 1,600 a second
the noise of that count is about five, and at 8,000 about twelve, so a backlog that drained slowly counted as growing about half of the time. With 5% of spare capacity, 70 ms take 1.4 s to drain.

| Change | By itself |
| --- | --- |
| A queue that has shed nothing for 2 s tolerates six times its target for 2 s, unless arrivals exceed starts by half | In simulated time, a backlog of four times the target at 93% of the capacity drains without a refusal. The simulator's threefold overloads keep their p99 under 100 ms. Not timed by itself on real processes |
| Background jobs wait up to 100 ms while searches queue for over 17 ms, unless the node sheds | They take a tenth of a contended core. Not timed by itself |

Searches that bypass the queue no longer report to its detector. No test could fail without that call: the first request that finds the queue empty ends the standing delay anyway.

**Not shown:** that a peak now holds for 60 s. Part of the gap is the method: a trial of 3 s passes at up to 3% above the capacity, and mostly misses the load of a generation. `--hold-peak` measures the rate that holds.
The only long run was on cores that tests also used. It was 92% busy, and refused 1.7%.

## On owners

Three one-core nodes with disk caches and `--index-cache-limit 900MiB`, 600 searches a second, 1.7 calls a search, single runs. The others' p99 was 55 ms without costly searches, 55 ms beside conservative ones, and 60 ms
beside `k` = 1,000. Nothing was refused. The old code did not run there.

A costly call is late by design. It releases its permit when it is late, stays out of the median and the limit on rounds, and is hedged only if its owner has answered nothing for 125 ms.
