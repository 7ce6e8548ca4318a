# Two search paths

**Status: built, with the gaps under [What remains](#what-remains).** [Search paths](../docs/search-paths.md) describes the result.

## Problem

One formula planned every search, and each recall fix added a term that all searches paid for. A cross-modal query opened every
cluster, and so did 5 to 7% of the queries that resemble stored rows. The live job on 30M x 64 fell from 9,500 searches a second (081f52b) to 266.
A revert is no answer: 081f52b has a recall of 0.5 to 0.7 on rare concepts, and its cross-modal recall falls as a table grows.

## What a prototype measured

These are a throwaway prototype's figures: single runs, in process, under `cosine`. Times are CPU milliseconds of the index alone, and vary by about 20%.

| Table | Queries | c75ed3f (ms) | 081f52b (ms) | Best effort for recall 0.96 (ms) |
| --- | --- | --- | --- | --- |
| 1M x 64 | Stored-like | 0.24 | 0.10 | 0.10 |
| 40M x 64 | Stored-like | 3.0 | 0.19 | 0.15 |
| 1M x 64 | Cross-modal | 1.4 | 0.29 | 0.28 |
| 40M x 64 | Cross-modal | 50 | 1.3 | 1.1 |
| 1M x 768 | Cross-modal | 4.2 | 0.82 | 0.58 |
| 12M x 768 | Cross-modal | 47 | 2.2 | 1.9 |

The cross-modal time of c75ed3f grows as rows^0.97, which is 13 s at 4 billion rows. With the best effort it grows as rows^0.37 to rows^0.47.

| Check, added to none (8M x 64) | Stored-like factor | Cross-modal factor | What needs it |
| --- | --- | --- | --- |
| Open all clusters for an out-of-distribution query, and late clusters | 1.6 | 3.2 | Four tests with 25,000 clusters (0.44 to 0.60 without) |
| Cells that a row along the residual can reach | 1.2 | 2.8 | Eight rare-concept cases (0.77 to 0.98 without) |
| A further round from 1.4 times the work, not 2.4 | 1.3 | 1.3 | One case (0.982 without) |
| Open all clusters for the query's angle | 1.5 | 2.7 | No test |
| Extreme rows, cell means, nearest cluster, cell ranks, dense clusters | 1.4 | 1.4 | Long and short rows, near-duplicates, a row's own vector |
| All | 3.6 | 12 | |

With classes, a fifth of the queries cross-modal and 99.9% admitted, a search took 0.47 ms instead of 11.2 on 40M x 64, and 0.89 instead of 13.7 on 12M x 768.

What failed in the prototype:

- **No membership test keeps every rare-concept fix.** At 768 dimensions the Mahalanobis test rejects all random concepts. But concepts that are drawn from the rows'
  covariance got 0.55 to 0.78, and 20 rows planted along an ordinary query 0.65 to 0.92. The conservative checks get 0.90 to 0.93 on the latter too.
- **One combined score with a covariance of rank 256** admitted 61% of a random-concept set on real captions. A separate full-rank test admitted none.
- **A class fitted to the rejected 1% of ordinary queries** passed its calibration, and lowered a rare-concept set from 0.95 to 0.66.
- **A shared pass for conservative searches** gains only a factor of 2, because the scan kernel is compute-bound.
- **Auditing 1% of the searches** would take 50 of 256 cores at 4 billion rows.

## Step 1: the planner without a change of results

`route/` and `execute/` take all targets from `plan/`. There, `rank_rule` and `common_checks` are what a calibrated search needs, and `conservative` has the
checks that can read the whole index. A trace of all 124,460 searches of the index tests (probes of each round, work counts, rows and distances) was
identical before and after.

## Design

A search takes the *calibrated* path, the rank rule with the common checks, only if the table has measured the recall of queries like it. All others take the *conservative* path.

| Part | Decision |
| --- | --- |
| Class | The mean and the full-rank whitening matrix of some live query vectors, for one kind of search: a range of `k`, with or without a filter. It lives in the table's vector space, so a new model does not change it |
| Membership | The nearest class's Mahalanobis distance before the search, and a score of the finished search's features after it. Both are compared with the limits of each stratum. A search only moves outward: to a stratum with more effort, or to the conservative path |
| Strata | The first holds 80% of a class. Each further one holds 95% of the distinct queries that the earlier ones reject, which gives 99%, 99.95% and so on. That needs a few hundred queries for each, and no sample of a million. A limit may grow only by a bounded factor, so that a burst of unusual queries cannot stretch it |
| Effort | Each stratum has a measured curve from effort to recall, over at least 200 distinct live queries. `recall_target` selects a point on it |
| Popular outliers | A repeated query beyond the last stratum is measured by itself, and then admits its near-identical copies |
| Ground truth | A conservative search with a wider bound and more effort, rescored from the data files, as the monitor does on a large table |
| When | Only while conservative searches take a large share of the CPU, or one of them is slow. Their cost is estimated from their work counts, so that a simulation can test it |
| Catalog | A generation's `Calibration` refers to one object with the classes and their sample queries, and has a summary for the status. `SetQueryClasses` replaces it by compare-and-swap. An answer stays a function of its snapshot |
| Sharded tables | Each coordinator sends samples of its searches to the table's calibrating node, whose searches fan out as a client's do. Owners need no classes, because a round states all that they must do |
| Audits | The same number of live queries from each stratum, within the monitor's budget. A stratum that fails is disabled, and is then learned again like a new one. So is one whose share of the distinct queries jumps |
| Generations | The calibration of a pending generation measures each curve again on the stored samples |
| Purge | Its generation starts without classes, and every node drops its samples |
| Filters | The share and the skew of the matches are features. A filter that excludes single values, or has over 2,048 bytes, stays conservative |
| `dot` | Classes work on normalized queries. While the list of outlying clusters is full, searches stay conservative, until runs list their longest rows |
| API | `search_path` and `recall_target` in a search; `search_path`, `query_class` and `elapsed_ms` in `stats`; `POST /calibrate` passes sample queries to the same learner |

## Step 2: measurements

The live job on 30M x 64 with 8 cores, in alternating runs on an idle machine. They had warm-ups of 60 s (081f52b: 10 s), and predate the fixes of the next section.

| Seed | Distinct queries a class | 081f52b, peak/s | Two paths, peak/s | Recall | Cross-modal recall | Searches a CPU second, 081f52b | Two paths |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4101 | 20,000 | 9,500 | 7,750 | 0.966 | 0.974 | 1,299 | 1,023 |
| 4102 | 20,000 | 10,000 | 7,750 | 0.975 | 0.971 | 1,193 | 944 |
| 4103 | 1,000,000 (081f52b: 20,000) | 9,500 | 8,250 | 0.974 | 0.965 | 1,232 | 1,062 |

That is 0.82 of 081f52b, where c75ed3f had 266 a second in an earlier measurement. In the second run, the 15 s at the peak had 4% refused, around a publication.
At 1,000 searches a second, the stored-like class had its first stratum after 5 to 7 s, the cross-modal one after 15 to 17 s, and both had two after 30 to 31 s. Of the first
60,000 searches, 2,964 to 3,557 got no answer.

After those fixes (cb806241, seed 5207), the peaks were 6,750, 6,750 and 7,500, against 12,000, 9,500 and 9,500 for 081f52b: 0.71 at the median. Seed and warm-up differ too, so that is
not the cost of the fixes by themselves. One run had a search of 2.8 s.

From 60,000 to 600,000 rows, the scanned rows grow by 1.34 (stored-like) and 2.5 (cross-modal). On the conservative path they grow by 2.35 and 8.3. A test asserts 1.6 and 3.2.

## What failed, and wrong guesses

- **The Mahalanobis test is weak at 192 generated dimensions.** It admitted 81% of the stored-like queries with a random concept of weight 0.75. Their recall was 0.971 on 100,000 rows, and may be lower on more.
- **The first burst test raised a false alarm.** Reports from before a stratum was enabled gave it a usual share of 0. Reports now name their oldest snapshot.
- **Audits within 1% of one core did not notice a recall of 0.85 in 100 s.** A suspicious stratum now gets all audits, at eight times the budget.
- **Learning at background priority took 31 s for one stratum on a busy machine.** It now competes with searches from half of the first threshold on.
- **I took the audits for enough between rebuilds.** An independent tester (a model) appended 15% rows of a new topic, and got 0.936, which the audits' last threshold of 0.94 hardly catches.
  And repeated queries were never audited again, and stayed at 0.834. Curves now expire with the index's growth, there is a window of 1,024 audits, and repeated queries are audited when no others arrive.
- Paging with `id NOT IN` got 0.944 in a class that other filters had taught. Such filters are now conservative. Deleted neighbors have the same effect, so they double the effort. The cost of that on the live job, which deletes results, is not measured.
- The same tester found that a search by id on a snapshot before a purge stored the erased vector as a sample, and that `verify` did not read the samples.
- **`stats` now has fields that are not numbers.** The reproductions of [the emptied table's low recall](bugs/recall/low-recall-after-rebuild-of-emptied-table.md) and of the missing rebuild
  after all files were replaced average all of them, and so stop with a type error. Copies that skip those fields pass.
- **A seeded test of a filter's calibrated share had two results, 0.98 and 0.95, and needs more than 0.95.** I suspected the monitor's CPU budget, but the index differed: a commit and the start of a rebuild drew from the node's
  generator in either order, probably because [tokio's `watch` wakes tasks in a random order](simulation.md), so the rebuild had one of two seeds; that is still so outside the simulator. The share was low because a further
  stratum rejected 3% of the queries within its maximum limit in addition to those above it, and now that the latter count toward the 3%, the two indexes give 0.9825 and 0.96.
  **I reverted that change:** in the next run, rare concepts had a recall of 0.922 with 18% of them admitted, and a popular outlier was not learned. I did not establish that the wider stratum caused those, and not the other
  index. A rebuild's seed now comes from the table and the generation, so each test has one index. These tests are near their limits, and another seed may fail them.

## Step 3: the policy's share of the cost

All figures of this section are single runs on 4 cores of a machine that was otherwise saturated, so counts are exact and times vary by about 15%.

**Where the time went** (live job, 10M x 64, two cores for the query node). Searches had 76% of the node's CPU time, background threads 17% (the monitor, audits, measurements and the next generation), and wide rounds 7%.
A search opened 184 clusters and scanned 54,000 rows, where the best effort needs about 29,000 on 16M rows. So the excess was in the effort, and not in the checks.

**The common checks cost little.** In process, each class had the effort for a recall of 0.965. Cells are clusters/scanned rows/modeled µs, and the mix has a fifth cross-modal.

| Change | 16M x 64, stored-like | Cross-modal | Mix | 1.5M x 768, stored-like | Cross-modal | Mix |
| --- | --- | --- | --- | --- | --- | --- |
| None (efforts 0.27, 0.55; 0.88, 0.50) | 64/12.5k/177 | 525/96k/1,212 | 384 | 92/40k/514 | 233/66k/1,056 | 622 |
| No extreme rows | 66/12.7k/180 | 545/106k/1,283 | 401 | 92/40k/514 | 244/73k/1,116 | 634 |
| No scan of the nearest cluster | 65/10.6k/167 | 534/98k/1,228 | 379 | 94/38k/493 | 240/67k/1,064 | 607 |
| No check of the cell ranks | 67/12.5k/180 | 525/96k/1,214 | 387 | 90/38k/501 | 236/68k/1,076 | 616 |
| None of these, and no cell means | 68/10.8k/171 | 552/106k/1,285 | 394 | 92/37k/485 | 251/74k/1,130 | 614 |
| Clusters grow as effort^0.75, not 0.55 | 54/12.1k/169 | 471/92k/1,155 | 366 | 91/40k/514 | 223/72k/1,104 | 632 |
| Bound of 2.0 and 1.6 deviations | 63/12.4k/170 | 535/101k/1,201 | 376 | 92/40k/504 | 239/69k/1,024 | 608 |
| Bound of 2.7 and 2.2 | 65/12.5k/187 | 526/96k/1,302 | 410 | 93/40k/538 | 231/66k/1,160 | 663 |
| Seed round scaled by effort^0.4 | 70/12.3k/179 | 530/96k/1,214 | 386 | 93/40k/512 | 242/68k/1,068 | 623 |
| Further round from 1.6 times the work | 71/12.7k/182 | 612/96k/1,270 | 400 | 108/35k/484 | 260/67k/1,081 | 603 |
| Targets proportional to the rank | 64/12.4k/178 | 569/103k/1,282 | 399 | 101/44k/552 | 256/70k/1,100 | 662 |

I had expected the prototype's factor of 1.4 for the checks. That was at equal effort: at equal recall they return most of their work as recall. The model omits their own arithmetic, and the clock showed up to 15% for all of
them, which is its noise. They stay. Twelve more variations were within 6%, so the optimum is flat, and `StopParameters::CALIBRATED` differs in four values.

**With [better cells](cell-assignment.md), the fixed costs weigh more.** The same measurement, at a recall of 0.967 and with a row in 400 in an overlay, for stored-like queries. Cells are clusters/scanned rows/further rounds/modeled µs.

| Change | 2M x 64 | 12M x 64 | 373,000 real texts x 384 |
| --- | --- | --- | --- |
| None | 42/9,300/0.09/128 | 53/8,400/0.07/139 | 87/33,000/0.27/412 |
| No scan of the whole nearest cluster (chosen) | 42/6,800/0.02/113 | 53/6,200/0.03/126 | 89/30,000/0.22/388 |
| And a seed round of effort^0.4 times the cells | 43/5,700/0.07/107 | 60/5,400/0.18/126 | 90/30,000/0.23/392 |
| And half the cells for each cluster | 52/5,500/0.03/112 | 66/4,700/0.07/128 | 112/26,000/0.21/381 |

A smaller seed round saves rows, but predicts the ranks worse, so it costs as much in clusters and rounds. Cross-modal queries changed by at most 5% in all of these.

| Change | Gain by itself |
| --- | --- |
| Curves begin at an effort of 0.125, not 0.35 | Stored-like queries on 16M x 64 need 0.27, and less with better cells |
| Deleted neighbors raise the work once, to at most three times or what the rank rule gives. Before, they doubled an effort of at least 1 on top of that, and moved the query to an outer stratum or out of all | Sixteen loops that delete their results scanned 89,000 rows a search with a first form of this rule, and 56,000 with the last, at a recall of 0.993. A limit of twice the work gave 0.961 on the fourth page of a paging client, and falling |
| The monitor skips calibrated queries, gets no initial 8% on a table with classes, and has a wide reference above a million rows | Its reference searches refined most of the table. On a billion rows each would have read the whole disk cache |
| The calibration of the conservative path is bounded by estimated CPU time on a table with classes | 11.8 to 1.5 s for loading and calibrating each generation of 10M rows |
| A stratum is enabled on 80 queries, with two standard errors | At 1,400 searches a second, both classes had two strata after 23 s, not 56 s |
| The whitening matrix is stored in triangular bands | 344 KB a search at 768 dimensions, not 590 KB |
| All but the second, on the live job | 54,000 to 40,000 scanned rows, and 184 to 156 clusters, at a recall of 0.976 |

**A covariance of fewer queries failed.** A class at 768 dimensions waits for 1,536 queries. With 768 of them, the Mahalanobis test at 99% admitted 67% of the real captions with a random concept of weight 0.35, with 512 it admitted 90%, and with
1,536 none. So a minor kind of traffic is learned late: a fifth of the real images form a group of their own, which 4,500 sample queries did not fill.

## Step 4: learning on a very large table

| Option for the true neighbors of 224 cross-modal queries on 1 billion rows | Estimated CPU time | Verdict |
| --- | --- | --- |
| A conservative search for each, at twice the effort | 500 s | It was the design |
| One shared pass over the scan codes | 430 s, at the prototype's 1.9 ns a row and query | The scan is compute-bound. It also needs a new protocol among the owners |
| The rebuild's exact pass | None | It has only queries from before the build, and takes as long as a rebuild |
| A wide reference for each, and a conservative search for 16 | 25 s and 18 s | Chosen. Only the 16 are linear |

The miss rate falls about as effort^-1.33, so at 20 to 40 times a class's effort the reference misses under 0.1% of the neighbors that ranks can find. What ranks cannot find, the 16 conservative searches show if it is common, and the audits otherwise.

A rebuild of 2M rows on saturated nodes stayed unpublished for over five minutes, in the measurement of its classes. A pending generation has fewer rows than the published one, and I had taken any lower count for a
changed table, so each generation repeated all reference searches. The measurement now keeps them, competes with the searches after 20 s, and gives up after 90 s with doubled efforts. Before, a failure dropped all classes.

Other changes: refused searches are sampled, because few complete in an overload. A measurement runs as many searches at once as a calibration does, up to 128, and the audits' budget grows with the nodes.

## Step 5: searches that stayed linear

| Kind | Now |
| --- | --- |
| A table that has grown by 5% | More effort until it is measured again. 15% rows of a new topic had 0.991 |
| `id NOT IN` | Its ids count as deleted rows, in the classes without a filter |
| Filters of over 2,048 bytes | All use the classes, and those up to 32,768 bytes teach them |
| A far more selective filter than the class has seen | Its features lay beyond any stratum that could be added. A *detached* stratum now takes such a range, for usual vectors only |
| `dot` with 16 or more outlying clusters | The list has 256 clusters, which a calibrated search opens. Their extreme rows and overlays have the long rows, so no list of rows had to pass through deltas, folds and shards. 60 appended rows of 2.5 times the norm had 0.979 |
| A query near 200,000 copies | It refined all of them, and took 55 times as long as another. Cells that repeat the one before them are now left out, unless the search turns out not to end in copies. It takes twice as long |
| A burst | Each coordinator tests a stratum's share after each 48 of its searches, and reports at once. Before, the calibrating node compared whole seconds, after three of them |

With `VLAKE_RECALL_LEARNED=1`, the recall tests run on tables that have learned ordinary traffic. Of 515 sets of queries, 258 were mostly calibrated. Two were below 0.95: 50 queries whose neighbors a rebuild had removed had 0.934, which is within their sampling error, and 100 foreign queries under `dot` had 0.911 until they had arrived as a burst of 20 a second.

## Step 6: learning in an overload

On 1M x 768, with two query cores at 800 searches a second, the cross-modal class was not learned after 105 s. Timers around each step of the learner showed three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| Most refused searches were never sampled. The server refuses them before it reads their bodies, and only the engine sampled refusals | The learner got about 260 of 800 queries a second, and was idle for three quarters of the time. With one class it got 20 to 200 | While a table's report has room (1,024 queries), the server parses a refused search of up to 32 KiB. The response is still 429 |
| The queries of the second class counted as popular outliers of the first. Each with two searches was measured by itself, with a conservative search | 64 of them took 5 to 9 s, and such steps took most of the time after the second stratum | The threshold stays at eight searches while a class has 224 or more unmeasured outliers |
| Urgency came from the completed conservative searches, of which few remain while the learner takes the cores. Without it, no refusal is sampled | Urgency ended twice while three quarters of the searches were refused | It continues while searches are refused and the conservative path takes more CPU time than the calibrated one |

| One run of 80 s each | Before | After |
| --- | --- | --- |
| Stored-like class: first and second stratum, after the index was published | 32 s, 34 s | 17 s, 22 s |
| Cross-modal class | Not learned | 40 s, 44 s |
| Refused searches | 49,044 (77%) | 25,944 (41%) |
| Refused in the first 40 s, and in the last 30 s | 25,352 and 17,981 | 24,381 and 0 |
| Recall@10, stored-like and cross-modal | 0.982, 1.000 (conservative) | 0.983, 0.977 |

```text
VLAKE_MEMORY_LIMIT=6GiB vlake-bench live --store DIR --rows 1000000 --dimension 768 --file-rows 50000 --adopt float16 --seed 7301 --query-node 24-25 --index-node 26-31 \
  --client-threads 1 --rate 800 --seconds 80 --no-rebuilds --commit-rows 100 --recall-samples 100 --no-final-checks
```

Both are `quick` builds on a shared, busy machine. The three changes were measured only together. A stratum needs the same samples and reference searches as before.

**The first guess was wrong.** It was that the learner wastes its time on refused queries that a class already admits. Observing all reported queries took about 0.2 s of each second: the learner lacked samples, not time.
I did not add a filter by the vector's score. It would drop the queries that only their features make outliers, so the outer strata would be measured on a biased sample.

## Step 7: a billion rows

These estimates came from reading the code, for 500,000 clusters.

| Step | What bounded it | Estimate |
| --- | --- | --- |
| `calibrate` | One node coordinated all searches. A conservative one reserves 1 KB a cluster, which is the node's whole budget for background work, so they ran one at a time and blocked the wide references | 200 such searches, 5 to 25 minutes |
| A rebuild's calibration | The same, for each trial effort, at idle priority | 2 to 30 minutes |
| The carry-over of the classes | One node's planning and store reads, against a timeout of 90 s | Doubled efforts after each rebuild |

The searches for one sample are now a *task*, which the query nodes coordinate in turn. A task names its snapshot, so its result does not depend on the node, and a test compares the classes with those of one node.
On 1 billion x 64 and 28 nodes of 8 cores, `calibrate` then took 33 s for 20,000 queries. The earlier code was not run at that size, and took 28 s on 100 million rows and four nodes.

The smaller table had its stored-like class at the least effort, 0.125, with a recall of 0.98, and the larger one had 0.989. Curves now begin at 0.06. The gain of that was not measured on such a table.
It leaves less slack for unmeasured queries: with it and the smaller seed round below, two sets of the second test mode need their burst (0.912 and 0.936 before it), where one did (0.928).

| Change to the calibrated constants, at a recall of 0.965 on 20M x 64 and 2M x 768 | Effect | Verdict |
| --- | --- | --- |
| A cross-modal seed round of 20 clusters and 64 cells, not 48 and 98 | 3 to 5% less CPU time | Chosen |
| A bound of 1.8 and 1.4 deviations, and 0.3 more in the seed round | 1.25 to 1.35 times fewer refined rows, for 3 to 8% more cells. The recall tests passed in both modes | Not chosen: it helps only a table on disk, and no real embeddings were measured |

## Step 8: bursts

**A change of the filters counted as a burst.** After `calibrate` with filters of 90% and then 13% of 500,000 rows, searches with the second filter disabled two or three strata, and only 21 to 40% of them stayed calibrated. On 5M rows it was 16 to 28%.
Their vectors were usual, and only the features that depend on the selectivity had moved. Such a stratum now stays enabled, at an effort of at least 1, until it is measured on the new searches. Classes for ranges of the selectivity
would be more exact, but each needs 550 samples or more, and a search knows its range only after its seed round.

**A burst in the first stratum** shows as a fall in the share of the others. Disabling that stratum would make 80% of a class conservative, so it only starts 32 audits of each stratum without pauses, on samples from after the burst.
In a test, queries with a recall of at most 0.7 are back at 0.997 after 500 searches.

- My first version let the copies of one popular query fill the window of 16 audits. One hard query could then disable the first stratum for all. Repeated queries now get only paced audits.
- I did not build a test for a shift in the medians of the features. A shift that it finds in 128 searches already raises the second stratum's share to about the limit of a burst.

## Step 9: `dot`

The scanned rows grew 4.3 to 4.6 times from 500,000 to 5M rows, and I took that for the growth of the cost. But the smaller table has 250 clusters, and a search opens all of them as outlying ones, so their extreme rows do most of the work.
By CPU time the factors are 1.5 and 2.8. These variants ran on 4M x 64, with `fit_stop_rule --calibrated --norm-deviation 0.1`. Cells are clusters/scanned rows/modeled µs at a recall of 0.967.

| Variant | Stored-like | Cross-modal |
| --- | --- | --- |
| None | 348/50,000/720 | 581/155,000/1,542 |
| Half the cells for each cluster | 369/46,000/709 | 677/124,000/1,434 |
| A quarter | 403/45,000/731 | 830/117,000/1,506 |
| Three quarters of the extreme rows by their score along their cluster's centroid | 350/46,000/702 | 583/152,000/1,529 |
| That, and half the cells | 353/40,000/668 | 637/112,000/1,338 |

I had expected the longest rows of each cluster to answer most queries, but the gain was 1 to 3%. Scan codes probably estimate a norm too poorly. None was kept. Cells that separate rows by their norms were not tried.

## Step 10: deleted neighbors

On a billion rows, a search's scanned rows grew from 116,000 to 208,000 in 11 minutes, while the benchmark deleted 6,600 results of mostly popular queries. With `h` deleted neighbors per `k`, the work had grown as
`(1 + h)^0.75` up to a factor of 3, and as `(1 + h / 3)^0.75` beyond. In this experiment on 6M x 64, a client repeats one query and deletes each page. Cells are recall/scanned rows of the page after `h` pages, for 320, 320, 120 and 40 queries.

| Factor | Stored-like, `h` = 1 | 3 | 10 | 40 | Cross-modal, `h` = 1 | 3 | 10 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.973/21k | 0.980/43k | 0.973/76k | 0.995/369k | 0.976/158k | 0.979/293k | 0.968/389k | 0.998/1,566k |
| `(1 + h)^0.6` | 0.969/18k | 0.975/39k | 0.988/121k | 1.000/478k | 0.968/130k | 0.974/259k | 0.988/663k | 1.000/1,909k |
| `(1 + h)^0.5` (chosen) | 0.965/17k | 0.964/32k | 0.976/91k | 0.990/313k | 0.965/117k | 0.964/206k | 0.981/486k | 0.995/1,383k |
| `(1 + h)^0.35` | 0.956/15k | 0.945/25k | 0.945/61k | 0.955/167k | 0.955/96k | 0.944/153k | 0.950/306k | 0.970/787k |
| `(1 + h)^0.2` | 0.952/13k | 0.919/19k | 0.867/42k | 0.803/86k | 0.943/83k | 0.923/115k | 0.872/185k | 0.822/396k |

The first page has 0.967, with 9,200 and 65,000 rows. The guess was that the exponent 0.35, the cost of searching for more rows, would do. It does not, because the rows that each page misses stay behind as the nearest.
So most of the growth is needed. These searches were not classified. A client's are, and deleted neighbors can give them an outer stratum's effort too. Features that count the deleted rows as results would avoid that, and were not built. [A later decision](deleted-neighbors.md) limits the product of those factors.

## What remains

1. A burst with the strata's usual shares, or with a recall above 0.865 in the first stratum, is found only by paced audits, and not within 500 searches.
2. [A purge learns its classes anew](first-classes.md). Classes are never retired, and an outer stratum's curve only falls from one measurement to the next.
3. Learning starts for a whole table, not for each stratum by its cost. A class at 768 dimensions waits for 1,824 distinct queries, and the node refuses searches meanwhile (step 6). Refused batches are not sampled.
   At 64 dimensions (10M rows, 1,400 a second, 23 s to learn), a third of the first 70,000 searches got no answer. That was not measured again after step 6.
4. `search/plan` has 81 named constants and 65 fitted values. I kept the three checks that no test needs: they now cost only the conservative searches, and nothing has measured what they protect on a large table.
5. A calibrated `dot` search opens up to 256 outlying clusters. A list of rows would be cheaper.
6. One run of `search_growth.py` on 8M rows logged a burst in a second stratum while it sent searches with a filter of 13%. I have not found out why.
7. If the measurement of the classes on a new generation fails on both calibrating nodes, and does not merely time out, the generation has no classes.

## The rules of learning as built

[A later decision](representative-recall.md#the-rules) has replaced those on copies, new rows, audits and disabled strata.

A table starts to learn from its live searches when the conservative ones take a quarter of a node's cores, or one of them takes 100 ms. Both are
estimated from the searches' work. A table that has classes goes on while conservative searches take 0.5% of the cores. Every node sends samples to one query
node, also of the searches that it refuses. That node measures them and commits the result, so a search has the same answer on every node.
From 8,192 clusters (about 16 million rows) on, all query nodes share the searches of a measurement.

| Term | Meaning |
| --- | --- |
| Class | The distribution of one kind of traffic. Queries whose mean is far from the others' get their own class. So do searches with a filter, and those with a `k` above 11, 33, 101 and 333. A table has at most 16. Ids that `NOT IN` excludes count as deleted rows, and not as a filter |
| Outlier score | How unusual a query is for its nearest class: by the Mahalanobis distance of its vector, and by what its search has found, such as the distance and the ranks of its results |
| Stratum | A range of that score. The first has 80% of a class, and each further one 97% of the rest. Usual vectors whose searches are far outside these ranges, as with a much more selective filter, get a range of their own, and so does each [regime of filters](bugs/recall/filters-share-a-stratum.md). A class has at most 16 |

A stratum takes the calibrated path once 80 distinct live queries in it were measured. Near-identical queries count once. It gets the effort at which their mean
recall, less two standard errors, is 0.965. With 224 queries it is measured again, and allows for one standard error. A popular query outside all strata is measured by itself, and then admits its near-identical copies.

The true neighbors come from a *wide reference*: a search for more rows at an effort of 12, without the conservative checks, whose results are ordered by their exact distances. Its cost is sublinear.
For 16 queries of a stratum, a conservative search checks it. If that finds more than 1% of their neighbors, or an audit of the class has failed, all queries get a conservative search too.

A search is classified before it starts and again when it is complete. If its results are unusual, it goes on with the effort of an outer stratum,
or starts again on the conservative path. Deleted or excluded rows that are nearer than its results raise its effort. If `k` or more of them
are deleted, a search without a filter stays in its stratum, and unusual results raise only its effort: to at least 1 if no stratum admits them.

| Event | Effect |
| --- | --- |
| A rebuild | All sample queries are measured on the new generation before it is published: on background threads, and in slices while that is [behind a schedule](main-job.md#each-change) of 60 s. If that fails or takes 90 s, it is published with twice the previous efforts, and measured afterwards |
| New rows | When the index has grown by 2%, all sample queries are measured again. Until that is done, each further 5% add the measured effort once more, up to six times |
| An audit | Within the [monitor's budget](../docs/recall.md#the-monitor), live queries of each stratum are measured in turn, against both reference searches. A stratum is disabled if its last 16 have a mean below 0.865, its last 64 below 0.915, its last 256 below 0.94, or its last 1,024 below 0.952 |
| A burst | A stratum is disabled at once if its last 48 searches on a node, without their repetitions, are too large a share of their class: over 45% for the second stratum, and 7% for later ones. Each stratum of the class then gets 32 audits at once. So it does if the first stratum leaves the others under a quarter of their usual share, for 192 searches |
| Other filters | If most searches of such a burst have a filter and a usual vector, the stratum stays enabled. It has an effort of at least 1 until 224 new queries have been measured |
| A disabled stratum | Its queries are conservative until 80 new ones have been measured |
| A [purge](../docs/erasure.md) | The table loses its classes, because their samples are clients' queries, and learns again |

- A burst is noticed at once only if it changes the shares of the strata. In the first stratum, it also needs 16 distinct queries and a recall below 0.865, and the audits' conservative searches take time. Otherwise only the paced audits notice it.
- Audits are slow: each costs about 100 ms of the monitor's budget, plus the time of a conservative search. On 8 cores that is at most one a second, and eight for a stratum whose last results were poor.
- While a table learns in an overload, each node samples up to 1,024 searches a second, including refused single searches of up to 32 KiB. Refused batches are not sampled.

## The steps of a conservative search

1. *Route.* Descend the centroid tree through the best branches and their best groups of clusters. In a large
   model, [each level](routing.md) scans short codes of the centroids and rescores the best. A cosine
   query that is far from all of them is [lengthened](query-stretch.md), which sharpens the codes.
2. *Open* the best clusters, first those of one shard and then [all that the query needs](seed-round.md): score their cells, whose centroids are scan codes, and scan their overlays.
3. *Scan* the best cells. A row's code has 1 bit for each of its leading principal dimensions, or 2 bits
   in a narrow table, and gives [an upper bound](scan-bound.md) on its score. A search whose results refute that bound
   starts again with a wider one.
4. *Refine* the rows whose bound reaches the k-th best score with their 8-bit codes, or with the
   [finer codes or vectors](code-precision.md) that rows keep where 8 bits cannot order them.
5. *Stop* when each level has visited a multiple of the mean rank at which the best rows were found
   ([the stop rule](stop-rule.md)). Queries unlike the stored rows get a larger multiple, and so do
   [those](flat-queries.md) with a large `k`, deleted or excluded neighbors, or neighbors unlike the training rows.
   Ranks say nothing about a few unusual rows, so each opened cluster's [extreme rows](bugs/recall/rare-dimension-queries-lose-recall.md)
   are scored one by one, and a query that its centroids cannot place opens all clusters that can hold a result. It scans each of their cells in which
   a row could win by pointing along [the part of the query that no cluster accounts for](bugs/recall/rare-concept-queries-lose-recall-on-embeddings.md).
6. If the best rows are still too close to order, as around a deleted region, *rescore* them from
   the data files. If they are too many, scan the table exactly.

## The main job with the new cells, kernels and policy

On 30M x 64 and 8 cores, commit 8f8c78c4 had peaks of 11,500, 9,500 and 9,500 searches a second, and 081f52b had 9,500, 9,500 and 8,500. The [manual](../docs/search-paths.md#measured-speed) has the runs.
A search scans 30,000 to 37,000 rows in place of 55,000 to 58,000, but its median CPU time is only 5% lower. So the scanned rows are not what bounds it. That was not profiled; in earlier
profiles, opening clusters, the planner's allocations and the work outside the index were the larger parts. The later classification among deleted rows, which makes delete loops scan 16% more rows, is not in these runs.
