# What outliers cost a table that learns

## Problem

Two measurements of 4a95eb4a looked like regressions.

- The main job on 30M x 64 saturated at 8,200 to 8,800 searches a second with 58,000 to 71,000 scanned rows each. 6ef9239c had 11,870 in one run, and 39,000 to 44,000 rows.
- The [sharded table of 768 dimensions](time-budget-768.md#with-all-changes) peaked at a third of an earlier run's rate, made three times the reads, and refused half of its first minute.

## Method

A throwaway patch logged each search of `vlake-bench live`: the rank of its query, its stratum, its efforts, and its hidden, scanned and refined rows. The machine had a load of 100 to 200 on 32 cores, so these are
counts from single runs, on smaller tables. That load also starved the background threads, as a saturated node does.

## The plans have not regressed on a calibrated table of 5M rows

**Wrong guess:** that the [new effort among deleted rows](deleted-neighbors.md), or the [stricter curves](representative-recall.md), had made each search longer. These are the mean scanned rows on 5M x 64 after `calibrate`, with seed 71531,
the same searches and deletes, 300 searches a second, and no rebuild.

| Commit | First 40 s | The next 40 s | The next 20 to 25 s |
| --- | --- | --- | --- |
| 6ef9239c | 38,200 | 48,100 | 57,300 |
| 037abcbd | 40,500 | 38,400 | 42,900 |
| 3611df29 | 32,600 | 40,000 | 39,400 |

So I looked for the difference in what a table has learned at the time of a measurement. A search outside the strata costs 30 to 300 times one inside, and a fraction of a percent of them decides the mean.

| A new table of 9M x 64, on 3611df29 | Scanned rows |
| --- | --- |
| Stored-like, first stratum: at the effort of the class of rows; once live queries are measured | 19,000; 7,000 |
| Stored-like: in the margin; conservative | 1.2 to 1.6 million; 1.4 to 2.0 million |
| Cross-modal, first stratum | 45,000 to 74,000 |
| Cross-modal: in the margin; conservative | 2.1 to 5.1 million; 2.5 to 3.6 million |

**At this size the margin saves nothing.** Its bounded checks scan most of the clusters that three times the effort opens. It only made those searches count as calibrated, in the reports and in the admission.

## Causes

| Cause | Seen as |
| --- | --- |
| [A margin that a burst had disabled never returned](bugs/searches/disabled-margin-never-returns.md) | 4,000 to 7,500 of 51,000 to 67,000 rows a search, on a new table of 9M x 64 |
| [A saturated node stopped its learning](bugs/searches/saturated-node-stops-learning.md) | Three times the rows on 1M x 768 after two minutes |
| [Popular outliers waited for all strata](bugs/searches/popular-outliers-wait-for-all-strata.md) | Only in the code. One such query was a quarter of all scanned rows on 5M x 64 |
| [A new concentric class took the margin from a fifth of its traffic](bugs/searches/concentric-class-makes-searches-conservative.md) | Over half of the refined rows of the first 25 s on 1M x 768. It came with abaa9357, between the two sharded runs |
| [Searches in a margin were admitted like cheap ones](bugs/searches/margin-searches-displace-ordinary-ones.md) | Only in the code. It would explain that stored-like searches were refused |

No fix lowers an effort, or admits a query without a measurement that admitted it before. They were not timed one by one. The sharded table of 10M x 768 did not run again, so the share of each cause in its figures is unknown.

## Rejected options

| Option | Why |
| --- | --- |
| Any refusal makes learning urgent | A node that only has too much ordinary traffic would observe 1,024 refused searches a second, for no gain |
| Measure a disabled margin again after a delay | Its samples are moved ones, which say nothing about the burst. It would admit the foreign queries again and again |
| Commit a concentric class only with its margin | Four fifths of its traffic would stay at three times the effort for two more measurements |
| Popular queries always first | A long tail of them would delay the measurements that raise an effort |
| A margin without the bounded checks | It [loses recall](class-margin.md#options) |

## Result

**These fixes left the main job's regression.** [A later study](main-job-regression.md) found its causes. These are [three alternating runs](../docs/search-paths.md#measured-speed) of each commit on an idle machine, with seed 71531 and without LTO.

| Commit | Peak | Answered a second over 30 s | Scanned rows | Calibrated answers, % | Unanswered in the first minute |
| --- | --- | --- | --- | --- | --- |
| 6ef9239c | 13,500; 13,000; 10,000 | 13,470; 10,930; 9,900 | 26,500; 38,000; 48,600 | 100.00; 99.99; 99.97 | 1,177; 2,007; 888 |
| 72b36528, with these fixes and [a least effort](bugs/recall/seed-round-absorbs-effort-factors.md) | 7,750; 7,750; 7,000 | 7,760; 7,760; 6,410 | 46,400; 54,800; 84,200 | 100.00; 99.96; 99.76 | 249; 208; 158 |

The first run of 6ef9239c had a cross-modal recall of 0.938, so a part of its speed is recall that it lacks.

4a95eb4a had peaks of 11,500 to 12,000 and answered 8,200 to 8,800, on another machine and with LTO. It did not run here, so **these fixes may have lowered the peak.** Each trial of 72b36528 at 8,000 a second refused 15 to 17%.
Two of the fixes could do that: a refusal starts urgent learning sooner, and costly searches in a margin are refused first. In two runs that was the only failed trial, and the next ones had a falling p99, down to 6 and 10 ms at 7,750.
So it may also be a state that passes, after which the search for the peak tries no higher rate. But their 30 s took 1.0 ms a search too.

**That guess was wrong, or the effect is small.** With both fixes turned off, three alternating runs had peaks of 7,750, 7,500 and 8,000, against 10,000, 7,750 and 8,000 for 959e405e. The host was contended, by up to 300 s of waits a run.
Both scanned 43,000 to 70,000 rows a search, and the highest peak had the fewest.

## What remains

- The class of rows has an effort of at least 1, and a stratum of 80 queries had up to 2.9 where 224 then gave 0.8. Both are the price of the recall before enough live queries are measured. A coordinator does not know that
  these efforts will fall, so they do not make learning urgent.
- A measurement of all classes holds the learner. On 1M x 768 it delayed a new class's margin for as long as it ran.
- A concentric class costs up to five measurements with 16 conservative references each. On a disk cache, those reads count in the reads of a search until the learning has ended.
