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

## A collapse beside costly searches

**Problem.** On 100M x 64, 2% of searches with `k` = 1,000 [raised the others' p99](sharded-live.md#later-runs-on-100m-rows) from 48 to 371 ms, and 15% were refused.

All runs here have 20M x 64 on three processes of two cores in one zone, with disk caches on tmpfs, S3 latency and no writes. The old code was built with LTO, and the new without.

**Wrong guess: the slices are too long.** A slice is at least a shard, and most results of a large `k` lie in one. So I moved all slices to threads of niceness 5, which the kernel preempts. The commit "Keep costly searches and urgent
measurements from delaying the others" has that, and the next one removes it. It also sliced the urgent measurements, and the cluster collapsed in every run. The profile had `ScanSection::open` on the I/O threads, for shards that the node did not own:
[queued costly calls made their coordinators read the store](bugs/searches/queued-costly-calls-read-the-store.md). The old code does that only once its queue of slices exceeds 1 s.

These runs had 2,000 searches a second and 2% with `k` = 1,000, on cores that compilers also used. That noise is too large to rank the niceness.

| Code | The others' p99, ms | The others refused | Costly searches answered, % |
| --- | --- | --- | --- |
| Old, four runs | 37 to 91 | 4 to 9 | 82 to 96 |
| All slices on threads of niceness 5; of 10; with a kernel time slice of 0.3 ms | 270; 868; 230 | 5,248; 4,855; 3,097 | 18 to 22 |
| Niceness 5, and a costly call is not lost while its owner runs slices, three runs | 85; 264; 46 | 40; 1,425; 9 | 25; 2; 34 |

The threads showed no gain, so slices run on the I/O threads again. These changes stayed. Only the first was measured by itself, in the table above.

| Change | Reason |
| --- | --- |
| A sliced call is not lost while its owner reports that its queue advances | Ordinary calls overtake it by design |
| A search of 10 ms or more never reads the store for a reachable owner | A replica without other calls reports nothing |
| Costly calls have their own retry budget, and never penalize a busy owner | They drained the budget for hedges, and moved all calls off that owner |
| Owners slice the rounds of a sliced measurement too. Urgent ones get three turns in four | With all turns, no conservative search would end while a table learns |
| Costly jobs that need a pool, such as scans that miss the page cache, have threads of their own | They could occupy all foreground threads |
| A wide search waits at most 5 s for its state | Among 2 million clusters one state exceeds the budget, so a node runs its admitted searches one at a time. On 4 billion rows their median was 24 s |

**What failed: no costly search reads the store for a reachable owner.** Three seeds of the simulator then had a search that missed its deadline. So small searches keep the fallback, and a large one fails if its only owner hangs.
A caller that asks the owner whether its queue advances would serve both. That was not built.

### Result

2,600 searches a second, and 6% more with `k` = 1,000, which is three times what the nodes can finish. Three alternating runs of 10 s, on a quiet machine.

| | 1f584e95 | aaeb8656 |
| --- | --- | --- |
| The p99 without costly searches, ms | 27 | 28 |
| The others' p99, ms | 385; 61; 40 | 32; 34; 31 |
| The others refused, of 26,000 | 982; 16; 12 | 14; 18; 14 |
| Costly searches answered, of 1,560 | 323; 484; 645 | 477; 439; 496 |

**The cost.** At 2,000 a second and 2%, both kept the others' p99 at 29 to 33 ms. But the costly searches' median rose from between 46 and 71 ms to between 444 and 524 ms. The likely cause is that the urgent measurement
of their class now takes its time from them, and no longer from the ordinary searches.

**What is left.** The remaining refusals are about as many as the usual traffic's conservative searches, which share the budget of the costly ones. A filter on the id raised the others' p99 from 28 to 44 ms in one run, with no refusal, and was not profiled.
The run on 100M rows was not repeated: in the one attempt, the limit on a rebuild's rate also slowed the first build, which did not end in time.
