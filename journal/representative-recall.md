# A measurement that represents the searches

## Problem

Independent testers (models) found mean recalls of [0.80](bugs/recall/narrow-topics-lose-calibrated-recall.md) on a static table, and of about 0.93 after [appends, expiry](bugs/recall/stale-samples-lower-the-effort.md) and
[folds](bugs/recall/fold-lowers-calibrated-recall.md). Each time the status reported 0.965 or more. The table had measured a biased or stale sample, its audits shared the bias, and [their evidence was volatile](bugs/recall/audits-of-many-tables.md).
The constraint is cost: the conservative path is linear, so on a large table each return to it is an outage.

## The rules

| Part | Rule |
| --- | --- |
| Copies | Two searches are copies if they have one kind and filter, vectors within 6% of the table's variance, and half of their first ten results in common. A popular query admits vectors within twice the squared distance of its known copies |
| Sample | Each node keeps a reservoir sample of each stratum's searches in each interval, and of the rejected ones. The learner counts the copies of each distinct query |
| Curve | At each effort, the lowest of: the mean over the distinct queries less one or two standard errors; the mean over their searches; the mean of each filter with 28 samples; and the first two for the settled neighbors alone |
| Settled neighbor | One that is in a base run, and in a file that existed when its query arrived. With fewer settled neighbors than those of 40 queries, a measurement is *no evidence* |
| Falling effort | Only a measurement of new queries lowers an effort, and only if it is evidence. A first curve without evidence has an effort of at least 1 |
| Change | The added rows, plus a quarter of the deleted, the dropped and the folded ones, over the entries of the index. From 2% on, each 5% add the effort once more, up to six times. It is a function of the snapshot |
| After 2%, a fold or a rebuild | The stored samples are measured, which only raises efforts. If they are no evidence, the factor for the change stays, and a rebuild adds a quarter. Each stratum is then *outdated* until 224 new distinct queries are measured, or 80 among 1,792 searches |
| Further filter | One that has an eighth of a stratum's sampled searches, and fewer than 28 of its samples, is measured on 80 distinct queries. That only raises the effort |
| Excluded query | One without a filter that has 2% of its stratum's searches, and misses the target at every effort. Its copies are conservative, and the stratum stays. A class has at most 32. [A later rule](bugs/searches/one-missed-neighbor-excludes-a-query.md) retains those that miss little |
| Audit | A uniform draw within a stratum, repeated on the snapshot that answered it while that is recent. Strata have turns in proportion to the square root of their searches, and the reported recall weights them by their searches |
| Failure | The last 16, 64, 256 or 1,024 audits of a stratum, or of one filter in it, have a mean below 0.89, 0.928, 0.946 or 0.956 |
| Correction | Each audit that misses a row also measures its curve. The stratum gets the effort at which the failed audits reach the target, and at least twice its own, until 80 new queries are measured. If they fail at every effort, up to four queries are excluded, or else the stratum is disabled. After a second failure, new queries lower no effort until 256 audits have passed |
| Burst | A rise of a stratum's share by 0.13 in two windows in a row doubles its effort, to at least 1. The larger rises of the earlier design still disable it |
| Budget | A node runs one audit at a time, two urgent steps of learning and two others. Learners take a sixth of the engine's memory |

## What each rule contributes

Each row leaves out one rule, in a test of 100,000 or 300,000 rows.

| Without | Test | Result without it | With all rules |
| --- | --- | --- | --- |
| The shared results of copies | Narrow topics | Recall 0.907, with or without the mean over searches | 0.980 |
| The mean over searches | Eight hard queries have half of the searches | Recall 0.907 | 0.983 |
| The mean over searches | Narrow topics | Recall 0.980 | 0.980 |
| Settled neighbors | New queries whose results are all in deltas | The effort falls | It stays |
| That, and the rule that stored samples only raise | Appended items, and an expired filter | The effort falls | It stays |

I had expected either of the first two rules to fix the narrow topics. The counts alone changed nothing there. My guess is that the one query of a large topic, which arrives early, is used to fit the class and never measured.

## Cost

Both versions calibrated copies of one store with the same 24,000 searches, and then answered the same 600 of each kind. The searches follow Zipf's law over 20,000 queries, with new noise on each. The recall is that of 300 searches.
These are single runs on a saturated machine, so they have counts and no times. Over 99% of the searches were calibrated in each row.

| Table | Version | Stored-like: effort, scanned rows, recall | Cross-modal |
| --- | --- | --- | --- |
| 30M x 64 | 6ef9239c | 0.16, 6,560, 0.975 | 0.71, 88,100, 0.971 |
| | This design | 0.18, 6,760, 0.976 | 0.81, 99,800, 0.974 |
| 1M x 768 | 6ef9239c | 0.67, 17,800, 0.973 | 0.52, 89,800, 0.970 |
| | This design | 0.67, 18,900, 0.973 | 0.56, 91,300, 0.970 |

So a search scans 2 to 13% more rows. After an append of 3% and 90 to 120 s of traffic, it scanned between 10% fewer and 12% more than in 6ef9239c. By then, neither version had measured new queries on the larger table.
`calibrate` took 68 and 79 CPU seconds in place of 50 and 57, but that compares a development build with a release build. Not measured: 3M x 768, real embeddings, and the speed of the main job.

The random history passed with 16 seeds, and its lowest recall was 0.964. With a second index seed, 37 tests of the calibrated path kept their recall, but one had a calibrated share of 0.95 where it requires more.

## Options that were not built

These were decided by reasoning, and have no measurements.

| Option | Why not |
| --- | --- |
| Scale the copy distance by that of the k-th neighbor | `dot` has no such distance, and it would still only estimate whether the results are shared |
| Only weight the old samples by their counts | One query would stand for a topic with 20% of the traffic, with the error of one query |
| Drop the stored samples, and measure only new queries | A pending generation and a rare stratum have none |
| Inflate the miss rate by the share of neighbors in deltas | Real misses among new rows would count several times, and could make a stratum conservative |
| Strata that expire unless audits renew them | An idle table would need commits, and an answer would depend on a clock |
| Triple the effort at each failure, and disable the stratum at the top | Neighbors that no effort finds would take up to five windows of audits |
| Lower the threshold at which a burst disables a stratum | An ordinary change of topics would make a third of the traffic linear |

## What remains

- [Rare queries](bugs/recall/rare-queries-resemble-measured-traffic.md) and [the repeatable searches of read-only tables](bugs/recall/read-only-table-cannot-correct-its-effort.md) are open bugs.
- While the store refuses commits, a correction waits, because an answer depends only on its snapshot.
- A starved audit gets cores, but raises no effort by itself. The status shows the age of the last one.
- A drift of the traffic within a stratum, on an unchanged index, is found only by the audits.
