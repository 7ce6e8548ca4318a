# Why the main job was slower than the last release

## Problem

On 30M x 64 the main job peaked at 7,000 to 7,750 searches a second, and 6ef9239c at 10,000 to 13,500. [An earlier study](outlier-cost.md) on smaller tables had fixed five bugs, and had not changed that.

## Method

A throwaway patch wrote a line for each index search: who ran it, its stratum, its efforts and their factors, its hidden rows, its work and its time. [The documented command](../docs/search-paths.md#measured-speed) then ran with seed 71531,
without LTO, on idle machines of 32 cores: once on 6ef9239c, twice on c8e1f6e6, and on another such machine once with the first three fixes below. **These are single runs, and the runs of one commit differ by a factor of up to 1.8.**
One further run of c8e1f6e6, at 2,000 searches a second on a busy machine, supplied the history of single queries.

## Where the rows go

Each cell is the thousands of scanned rows that a kind of search adds to the mean search, in the last 30 s. The share of the searches is in parentheses.

| Kind of search | 6ef9239c | c8e1f6e6, run 1 | Run 2 | With three fixes |
| --- | --- | --- | --- | --- |
| Stored-like, first stratum | 2.7 (54%) | 2.5 (47%) | 3.1 (50%) | 3.3 (50%) |
| That, with ten or more hidden rows | 3.0 (12%) | 4.3 (15%) | 5.0 (16%) | 3.0 (11%) |
| Stored-like, outer strata | 5.3 (12%) | 11.1 (17%) | 4.3 (13%) | 9.9 (18%) |
| Cross-modal, first stratum | 15.9 (18%) | 13.0 (16%) | 13.0 (15%) | 15.3 (16%) |
| Cross-modal, outer strata | 5.7 (2.6%) | 7.4 (4.5%) | 8.4 (4.6%) | 9.7 (3.3%) |
| **All strata** | **32.6** | **38.3** | **33.8** | **41.2** |
| Popular queries, measured alone | 5.8 (1.7%) | 2.4 (0.29%) | 10.8 (0.48%) | 2.9 (1.3%) |
| Margins | None | 4.2 (0.07%) | 3.1 (0.05%) | 7.9 (0.11%) |
| Conservative | 0.8 (0.013%) | 14.5 (0.23%) | 3.9 (0.11%) | Under 0.15 |
| **All outliers** | **6.6** | **21.1** | **17.8** | **10.8** |
| The learner and the audits, on idle cores | 3.2 | 15.5 | 24.0 | 7.9 |
| Peak, searches a second | 10,500 | 7,750 | 7,750 | 9,500 |
| Answered a second | 10,300 | 7,750 | 7,750 | 9,370 |
| CPU time for each answer, ms | 0.72 | 1.01 | 1.00 | 0.85 |
| Recall: stored-like; cross-modal | 0.971; 0.970 | 0.972; 0.968 | 0.976; 0.973 | 0.975; 0.972 |

**Under 1% of the searches caused 71% and 85% of the added rows,** and in each run one query was the largest part of that. The CPU time for each answer also counts the learner, which takes the cores that are left.

The peak depends on one trial. In both runs of c8e1f6e6, the trial at 8,000 a second came when a search scanned 70,000 to 80,000 rows, and it refused 13 to 15%. The search for the peak then tries no higher rate, so it ends at 7,750.
At that time, 6ef9239c scanned 47,000 rows and the fixed version 54,000.

## What was not the cause

| Guess | Measurement |
| --- | --- |
| The factor for an unmeasured change of the index | It was 1.00 in all runs |
| The effort of the class of rows | Its first stratum was measured on live queries within 16 s, long before the first trial |
| The least effort, which is 0.15 here | The first stratum's measured effort was 0.18 to 0.23 |
| The rule for hidden rows | Such a search of the first stratum scanned 28,000 to 32,000 rows, against 25,000, at a base effort that was 1.2 to 1.7 times as high |
| Rescoring | 0.1 to 0.2% of the searches, against 0.3% |
| A cost outside the scan | A cross-modal search of the first stratum took 13.5 to 15.0 µs for 1,000 rows, against 14.2. A profile of c8e1f6e6 at 1,000 searches a second had no function above 2.1%, apart from the vector kernels, `memmove` and Linux. 6ef9239c was not profiled |

## Causes and fixes

The runs were too few to time each fix alone. The last column has the rows of the searches that each one concerns, so it is an upper limit.

| Cause | Evidence | Gain by itself, in rows for each search |
| --- | --- | --- |
| [A popular query's effort only rose](bugs/searches/popular-query-effort-only-rises.md) | Mean efforts of 7.7 and 11.2 in two classes, against 1.3. With the fix, 1.1. The trace does not have the steps by which they rose | About 9,000 in run 2, and 1,000 in run 1 |
| [One missed neighbor excluded a query for good](bugs/searches/one-missed-neighbor-excludes-a-query.md) | The log and the history of that query in the further run. Runs 1 and 2 did not record exclusions | About 1,500 in the further run |
| [A stratum absorbed a query's outlier searches](bugs/searches/stratum-absorbs-outlier-searches.md) | The code. The histories show that the copies of one query fall into strata and beyond | With the previous fix, 14,500 in run 1 and 3,900 in run 2 |
| [Each generation discarded the queries of the margins](bugs/searches/generation-discards-margin-queries.md) | Third strata came after 76 to 130 s or never, against 40 and 91 s. With the other fixes it was once 18 s | Not measured. At most the 3,000 to 8,000 of the margins |

## Options that were not built

| Option | Why not |
| --- | --- |
| A lower factor for the copies of a popular query | It is the only slack on a measurement of one copy |
| Measure a popular query again until some copy passes | That selects the luckiest copy, and an effort of 16 scans as much as the conservative path |
| Give the steps for popular queries the priority of searches | Slices take a quarter of a saturated node, so a trial near the peak would fail |
| Find the frequent queries that a pending generation makes outliers, before its publication | It would remove their first seconds on each generation. There was no time to build and measure it |

## Three alternating runs

The single runs suggested 0.9 times the release's speed. **Three [alternating runs](../docs/search-paths.md#measured-speed) of 3e25644e did not confirm that:** the median peak was 9,500 against 12,000, and the answers over 30 s were 8,110 against 11,400, or 0.71 times.
That is the ratio from before these fixes, although the ratio of the peaks rose from 0.60 to 0.79. One run refused 26% at its peak, and another had a p99 of 1 s, so the cost still comes in bursts. They were not traced.

## What remains

- **The strata scan 4 to 26% more rows, which is probably the price of [curves that represent the searches](representative-recall.md).** The first cross-modal stratum had an effort of 0.69 to 0.76 in place of 0.61, and the first stored-like one 0.18 to 0.23
  in place of 0.15. A curve is now the lowest of four means, and keeps the higher effort of two generations until new queries are measured. Those rules were not turned off to confirm it. One of three earlier runs of 6ef9239c had a cross-modal recall of 0.938.
- A cross-modal search in a margin scans 6 to 8 million rows, as many as a conservative one.
- After each generation the learner measures every stratum on new queries, in 4 to 8 s each on a busy node. A new outlier waits for one such step.
