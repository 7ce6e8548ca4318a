# A seed round, then one fused round

**Problem.** In release 0.1.0 the coordinator chose every cell itself, so owners returned the scores of all cells and scanned them a
round later. On 8 machines a search made 33 calls in 4 to 6 sequential rounds, and shards served a tenth of the rate of whole copies.

## Design

The stop rule asks for a *number* of cells, and an owner sees only its own. So the coordinator converts the number into a minimum
priority:

1. The seed round scans the best cells of the best shard. It returns rows, and the moments of its cells in units of their clusters'
   radius and distance.
2. From those moments the coordinator predicts a logistic distribution of the cells of every cluster that it needs. The prediction
   gives the rank of the seed's rows among all cells, and then the priority that the target number of cells exceeds.
3. Owners open, scan and refine in one call. A further round runs only if a target has grown 2.4-fold.

The answer must not depend on who owns which shard. So the limit on cells applies to each shard, moments are summed as integers, and
the cells from which ranks are estimated are sampled by their position. A reply drops a sample only if 48 others dominate it in both key
and bound, which no later threshold can undo.

| How a later round avoids scanned cells | Verdict |
| --- | --- |
| Replies list each scanned cell | Not built: 16 bytes a cell are 48 KB for a cross-modal search. |
| The owner recomputes the earlier rounds' conditions | Not built: one rounding difference between two replicas would scan a cell twice. |
| A bit mask for each segment | Chosen. |

## What each parameter does

`cargo run --release -p vlake-index --example fit_stop_rule` counts the work of each class of queries, with 4% of the rows in overlays and
calls for 8 nodes. Its cost is a model of the CPU time in microseconds, so the figures do not depend on the machine's load. These are
single changes on 1.5M x 768, for stored-like queries at a recall of 0.967 to 0.968, starting from the constants of 0.1.0.

| Change | Cost | Calls | Searches with a further round |
| --- | --- | --- | --- |
| None: 64 seed cells, 32 seed samples, a further round at twice the target | 535 | 8.7 | 13% |
| 32 seed cells | 556 | 9.4 | 23% |
| 128 seed cells | 545 | 8.3 | 7% |
| 16 seed samples | 561 | 9.1 | 18% |
| Two seed shards | 532 | 9.2 | 10% |
| A seed on every shard, which is a first round without a bound | 597 | 12.6 | 3% |
| A further round only at three times the target | 536 | 7.9 | 1% |
| Never a further round | 530 | 7.9 | 0 |

A further round buys ordinary queries nothing. It is there for deleted rows: without it, queries whose nearest 30 rows are deleted fall
from 0.978 to 0.951.

## The fit

```sh
fit_stop_rule --fit 3000000x64:1 20000000x64:2 3000000x768:4 data/text --passes 2 --check 500000x768:11 10000000x64:12 2000000x256:13
```

The text is 300,000 MiniLM embeddings. The fit began from the old constants with the changes above, and opens 11 to 22% fewer clusters
than that start. The held-out tables, at the effort that gives stored-like queries 0.967, or at 0.6:

| Table | Class | Recall | Rows scanned | Calls | Further rounds |
| --- | --- | --- | --- | --- | --- |
| 500,000 x 768 | Stored-like | 0.968 | 22,941 | 8.2 | 0.04 |
| | Cross-modal | 0.978 | 121,190 | 8.8 | 0.02 |
| | Nearest 30 deleted | 0.973 | 82,760 | 12.1 | 0.59 |
| | Results deleted 6 times | 0.981 | 152,833 | 13.0 | 0.73 |
| 2M x 256 | Stored-like | 0.968 | 23,121 | 7.6 | 0.02 |
| | Cross-modal | 0.970 | 175,375 | 8.9 | 0.03 |
| | Nearest 30 deleted | 0.972 | 64,345 | 10.2 | 0.33 |
| | Results deleted 6 times | 0.961 | 138,563 | 12.0 | 0.59 |
| 10M x 64 | Stored-like | 0.978 | 20,012 | 6.9 | 0.00 |
| | Cross-modal | 0.982 | 145,409 | 8.8 | 0.02 |
| | Nearest 30 deleted | 0.978 | 55,942 | 8.8 | 0.18 |
| | Results deleted 6 times | 0.969 | 108,724 | 10.0 | 0.33 |

The limit on a shard's cells was tightened afterwards, from 1.5 times the target to the target.

## Wrong guesses

- **The seed's cells show the mean of other clusters' cells.** A seed of 100,000 duplicates lay far above its cluster's mean, so the
  forecast put 1,000 cells before it, and the search scanned every duplicate. The forecast now takes only the spread from the seed.
- **One width of the bound suits all rounds.** The seed round comes before the count of deleted rows, and its cells are never scanned
  again. The delete loop's test fell from its limit of 0.985 to 0.981 until the seed got 0.4 more deviations.
- **The fit may move every parameter.** Left free, it halved the effort for deleted rows and narrowed the bound, because its tables have no
  long delete loop and no tight groups. Those parameters are now fixed, and the recall tests own them.

## Against forwarding to a home node

The runner-up gives each node a region of neighboring shards, and forwards a search to the owner of its seed shard, which then coordinates
it. The commit "Add home-node forwarding, for a comparison" has it, and the next one removes it. Both ran alternately on 8 machines of 8 cores,
with 2.5M x 768, 10,000 searches a second and no writes, twice for 11 s each. In the viral traffic, half of the stored-like queries have one topic.

| Traffic | Design | Calls of rounds | CPU ms a search | p50 ms | p99 ms | Slowest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf | Seed call | 8.6 | 3.18; 3.16 | 32; 38 | 70; 100 | 122; 231 |
| | Home node | 7.4 | 3.06; 3.05 | 35; 31 | 93; 108 | 319; 518 |
| Viral | Seed call | 8.0 | 3.06; 3.02 | 31; 34 | 76; 88 | 174; 178 |
| | Home node | 6.6 | 2.95; 2.89 | 31; 27 | 84; 69 | 287; 291 |

The home node saves a seventh of the calls, its forwarding included, and 4% of the CPU time. The p99 does not rank the two, and its slowest
searches were slower in all four pairs. The seed call stays: a forwarded search cannot be hedged without repeating all of it, and regions move
many shards when a node joins. **Wrong guess:** that viral traffic would overload the home node. With 35 branches on 8 nodes a region holds
little of a search, so larger tables may show both effects more.

## Recall misses

Five of 240 seeds that nothing was fitted to had a class below 0.95. [The checks of a search](self-checks.md) fixed them.
**Wrong guess:** that a lower bound on the spread of the cells, from the triangle inequality, would help seed 609. The result was the same 0.870.

## Cost on one node

Release 0.1.0 and commit 318dcff ran alternately on an idle machine, in process on one thread. The stop rule was refitted afterwards, and
this comparison was not repeated.

| Table | Release 0.1.0, searches/s | 318dcff |
| --- | --- | --- |
| 5M x 64 | 6,127; 5,258; 5,673, at a recall of 0.981 | 3,815; 4,505; 4,465, at 0.986 |
| 1M x 768 | 3,014; 3,486; 2,756 | 2,425; 2,661; 2,652 |

After the refit, a live table of 5M x 64 at 3,000 searches a second for 20 s took 42.2, 39.3 and 37.5 CPU seconds, against 38.6, 39.3 and
35.4. Recall was 0.986 to 0.991, against 0.976 to 0.981.

## Calls after the recall checks

With the [checks that a search makes of its own pruning](self-checks.md), the sharded live job takes 9.5 to 9.8 calls a search, against 8.6 before them. They
allow further rounds sooner. Which of them costs the calls was not isolated; a refit of `min_growth` with them in place is next.
