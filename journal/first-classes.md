# The first classes of a table

## Problem

A new table had only conservative searches until live traffic had taught it. At 1,000 searches a second on 3M x 768, 15 to 23% of the first minute's were unanswered, and a purge brought that state back.
On a machine with about 4 free cores, 1.5M x 768 had learned nothing after 50 s, and had refused 71% of its searches, of both kinds. Four causes add up.

| Cause | Evidence |
| --- | --- |
| Nothing is learned before the first search | The code |
| A class of 768 dimensions waits for 1,824 distinct queries | By Zipf's law over 20,000 queries, 200 cross-modal searches a second bring that many after about 21 s |
| Only estimated CPU times make learning urgent, and a refusal counted only once it was | With a class of rows on the same machine, the first measurement took 35 s on idle threads, while 18% of the searches were refused |
| A conservative search is costly only above 5 ms and four times a mean that includes it | In that run they had an estimate of 3 ms, and shared the start queue with the calibrated ones |

## A class of rows

From 2^29 vector components on, a generation that would have no classes learns one before its publication.

| Part | Decision |
| --- | --- |
| Held-out queries | The 512 stored rows of the build's ground truth. Their exact neighbors are known, so the two strata need no reference search, at any size. Only the [margin](class-margin.md) does |
| Covariance | Up to 2,304 further rows of the training sample, in a scratch object. They are not searched |
| The row itself | It is removed from the neighbors, and each search excludes its position |
| Effort | 1.5 times the measured one, and at least 1. The strata are outdated, so 224 live queries replace each curve |
| Priority | Slices, because idle threads can starve and the publication waits. After 90 s, the generation gets what has been measured |

It took 1.3 s on 1M x 768, where the calibration before it took 2.4 s and the whole build 27 s. Its searches are sublinear, except for the 16 that validate the margin.

| Rejected option | Why |
| --- | --- |
| A search for `k` + 1 rows, as in the calibration | The row is at distance 0, so the features of the samples would be lower than those of any live query |
| Only the 512 rows | 415 must be held out for two strata, and [a covariance of 512 real queries admits rare concepts](search-paths.md#step-3-the-policys-share-of-the-cost) |
| Their neighbors as the covariance's rows | They share the topics of the held-out rows, whose distances would then be too low |
| Rows with noise | It would fix one level of noise. The margin and a concentric class serve any |
| The query node reads random rows | A bulk load's files are not visible yet, and the build already has a uniform sample of the live rows |

**Two strata alone admitted only 93.5 to 98.3% of held-out rows**, where I had expected 99.4%. I did not find out why: the rows took part in the training of their cells, and the class measures features at half of the effort
that it then gives. With the margin, 99.8 to 100% are calibrated.

| Queries, 100,000 x 64 under the three metrics, 400 of each | Recall@10 | Calibrated, % |
| --- | --- | --- |
| Held-out rows | 0.995 to 0.998 | 99.8 to 100 |
| Stored rows | 0.997 | 100 |
| Held-out rows with noise of a tenth of the norm | 0.994 to 0.998 | 99.8 to 100 |
| Cross-modal | 0.996 to 0.998 | 58 to 83, mostly in the margin |
| Held-out rows, with and without noise, 50,000 x 768 | 0.993, 0.992 | 100 |
| One size of topics at a time, on 400,000 rows in topics of a power law | 0.983 to 0.998 | 98.5 to 100 |

I also gave each table of the conservative path's recall tests a class of its rows, and measured each set of queries on the default path from its first search. Of 521 sets, 283 were mostly calibrated, and the lowest recall of any was 0.977.
That run had a first form of the margin. The price of this slack is 12,100 scanned rows in place of the 5,300 that live queries then measure.

## A purge

The samples of a class may be erased vectors, and its mean and covariance are derived from them. No test can tell which: a fold may have dropped the row long ago. So a purge still keeps nothing.
While it rebuilds, the nodes instead send one uniform sample of all searches, 1,024 a second in total, and the calibrating node keeps up to 12,288. The purge's generation learns from those, and then from its rows.
They arrived after the rows were deleted, so only a client that searches with an erased vector can store it again, as before.

## Fewer queries for a covariance

This is the outlier score of a query with an isotropic concept of 0.35 times a row's norm, for generated queries of 768 dimensions. It is from a NumPy model of the whitening. A margin ends at a score of about 6.

| Queries in the covariance | 256 | 512 | 768 | 1,536 |
| --- | --- | --- | --- | --- |
| Cross-modal, with noise of a tenth | 9.8 | 13.9 | 17.2 | 24.8 |
| Stored-like | 1.9 | 3.4 | 4.7 | 5.8 |
| Hard cross-modal, which are nearly isotropic | 3.9 | 2.7 | 1.9 | 3.6 |

I had expected a stronger regularization to make up for fewer queries. Ten times as much lowered the first two rows by up to 41%, and raised only the third, to at most 4.1. So it stays.
The number that a class needs depends on its traffic, and the class can compute this score itself. Urgent learning takes a class from 512 + 288 queries on if the score is at least 10, and otherwise waits as before.
Real captions failed that test at 512 queries in an earlier measurement, so they probably still wait. So do the hard queries, although more of them would not help.

## The order of an overload

| Change | Effect |
| --- | --- |
| Any refusal makes a learning table urgent, if its conservative searches take more than its calibrated ones. A refused conservative search is sampled, and counts with its predicted time | The learner no longer depends on the estimates alone |
| While searches are refused, a stratum is enabled on 80 queries, and gets its 224 only after all other strata and margins are enabled | 160 wide references before the margin admits most of a class, where 304 were |
| A step then measures the 8 most popular outliers, not the first 64 | Each takes a conservative search, which costs seconds on a disk cache |
| While a quarter of the searches are calibrated, only those set the mean by which a search is costly, and a conservative one is costly from 1.25 ms | It runs in slices and has its own budget, so its excess is refused and not that of the calibrated ones |

One shared pass for the true neighbors of a batch was not built. In memory [the scan is compute-bound](search-paths.md#step-4-learning-on-a-very-large-table). On a disk cache it would save the reads of the refine codes,
which are [most of a conservative search](time-budget-768.md), but it needs a new protocol among the owners.

## Result

These are [single runs](time-budget-768.md) on an idle Zen 3 machine, at 1,000 searches a second with a fifth cross-modal. The changes were measured only together, and with the margin. The refusals were not counted by kind.

| New table | Unanswered | Recall@10: stored-like; cross-modal |
| --- | --- | --- |
| 3M x 768, one node of 8 cores | About 130 a second for 17 s, about 13 for 5 s more, and then none. That is about 4% of a minute, where the earlier code had 15 to 23% on Zen 5 cores | 0.990; 0.973 |
| 10M x 768, six nodes of 4 cores with disk caches | 17.5% for all 40 s, of which 18 searches failed. The first cross-modal stratum came at 43 s | 0.988; 0.970 |

**The goal of no refusal after 20 s is missed: by 2 s on one node, and by far on the sharded table.** There, the learner measured the stored-like strata and their margin again until 17, 24 and 34 s.
I had deferred such a step only while another is possible, and in the first seconds none is. By the code, the learner also keeps only 16 reports during a step, which is under 3 s of six nodes' traffic,
so it loses most of the cross-modal queries that it waits for. The next attempts would be to keep the rejected queries of all reports, and to cancel such a step once a new class is possible.
Skipping those steps for as long as an overload lasts would also delay the measurements that raise an effort.
