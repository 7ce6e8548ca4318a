# Flat queries, deleted results and drift

## Problem

A live run on 10M x 768 had a recall of 0.912 with its query nodes 90% busy. The same traffic on an idle node had
0.980, after the monitor had raised the effort from 1.2 to 4.

**Wrong guess:** that a few popular queries were unlucky, and only the monitor needed a fix. A first check of 60 queries
with their nearest rows deleted had seemed to agree. With 1,000 queries the loss is systematic:

| 10M x 768, effort 1.2 | Recall | Lost to unopened clusters; unscanned cells; codes |
| --- | --- | --- |
| No deletes | 0.970 | 0.013; 0.015; 0.003 |
| Nearest 30 deleted | 0.943 | 0.027; 0.025; 0.006 |
| Nearest 100 deleted | 0.938 | 0.024; 0.024; 0.015 |
| Nearest 300 deleted | 0.947 | 0.022; 0.024; 0.007 |

The same cause gave `k` = 48, 100 and 400 a recall of 0.936, 0.931 and 0.937 at effort 1.05. The recall tests had not
shown either: on 20,000 rows a search scans half of the table. They can now run on a million.

[The stop rule](stop-rule.md) takes its mean rank from the best 48 rows. Usually the top 10 are much nearer than the
48th, so they lie in better cells, and the calibrated multiple relies on that. After deletes, or with a larger `k`, the
results are no easier to find than those 48 rows.

## Options

Each was run on 1M and 10M x 768 and on 2M and 10M x 64, with the effort set for a recall of 0.967 without deletes.
Costs are from a model of rows, clusters, refines and rounds that was fitted to CPU times.

| Option | 10M x 768 with 20 to 50; 100 to 300 rows deleted | Cost without deletes | Kept |
| --- | --- | --- | --- |
| None | 0.933; 0.941 | | |
| Leave it to the monitor | Reaches the promise after a delay | Effort 4 for every query | As a second line |
| Rank each row as if it had the k-th score | Lowers all recalls alike | | No |
| Only count the tombstones that a search meets | A fold removes them, and the shell remains | | No, but see below |
| An effort for each region, learned by each node | Not built: nodes would give different answers on one snapshot | | No |
| **Multiply the targets by a power of the flatness** | 0.962; 0.967 | +2 to 4%, with the constants fitted again | Yes |
| That, and steeper targets for queries with a high rank | 0.962; 0.965 | +6 to 13%, and 0.7 to 1.1 more rounds | No |

*Flatness* is the best rows' height above their clusters' means, over the fall of their scores for each e-fold of the
rank. It has no unit. In the four tables it separates queries with and without deletes almost completely. A larger `k`
has a least flatness, and now gets 0.967 to 0.969 on 10M x 768.

Real text was not part of the fit. At 768-d it has 0.967, 0.960 and 0.977 without deletes and with the two depths.

## Deleting what searches return

**Wrong guess:** that this was the whole cause. The live run then still had 0.922. It does not delete a query's nearest
rows, but the rows that its searches *return*. Every row that they miss stays behind, and is soon among the 10 nearest.
With a miss rate `m` and `D` rows deleted, the loss is `m D / 10`, for any approximate index.

| Rows deleted, 10 at a time | 0 | 20 | 40 | 80 | 160 | 240 |
| --- | --- | --- | --- | --- | --- | --- |
| Flatness alone | 0.965 | 0.946 | 0.936 | 0.886 | 0.808 | 0.791 |
| Effort 4 for every query | 0.994 | 0.991 | 0.987 | 0.975 | 0.972 | 0.974 |
| **Effort times `1 + D / 60`, at most 4** | 0.967 | 0.962 | 0.970 | 0.964 | 0.969 | 0.974 |
| Its CPU time, relative to no deletes | 1 | 1.7 | 2.5 | 4.6 | 9.8 | 11.8 |

`D` is the number of rows with tombstones that are nearer than the k-th result. It costs other queries nothing, and is the
same on every node. Once a fold has applied the tombstones, only the flatness and the monitor remain.

## Rows of new topics

A million rows from a generator with other principal axes were added to 10M x 768 without a rebuild. Queries for them had
a recall of 0.854, and 0.863 cross-modal. Their rows vary outside the scan space, which the bound assumed that no row does.

| Change | Stored-like | Cross-modal | Kept |
| --- | --- | --- | --- |
| Larger targets for rows in overlays | No effect in the test, where a fold had moved them | | No |
| Three times the targets if the query is far from the centroids and near the rows | 0.910 | 0.893: not recognized | Only for overlays |
| That, and a bound up to 2.5 deviations wider once such rows are found | 0.914 | 0.893 | No: the first scan has already excluded them |
| Recognize them by their cells' radius, and widen every first scan | 0.988 | 0.980 | No: twice the refines for ordinary cross-modal queries |
| **Take the radius from the cells that the first scan selects** | 0.978 | 0.976 | Yes, at no cost to other queries |

A cell's squared radius is 0.5 to 0.8 of its cluster's in training, and 1.1 to 1.3 for these rows. Searches among them are
slow until the next rebuild: 12 times the usual time, and 40 times for cross-modal ones, which refine 440,000 rows.

## Rescoring without a second search

A search whose best rows are too close for 8 bits used to run again with a larger `k`. The first search has already
refined those rows, so it now keeps every row within 4 deviations of the k-th. With 300 rows deleted that halves the
rows scanned (169,000 to 91,000) and the rounds (8.5 to 4.7), at the same recall.

The fit also narrowed the bound of novel queries to 1.7 deviations at every dimension, which removed a special case.
**Wrong guess:** that a wider bound would repair deleted regions. It loses only 0.006 there.

## The monitor

Its pause was 100 times its searches' elapsed time, and on a busy node that is mostly a wait for a core. It now counts
CPU time, or 5 ns for each row that its searches scanned on any node, and elapsed time only if they read the store. It
also decides at each quarter of its window, with a limit of three standard errors.

In the run with 0.922 it still raised the effort only to 1.19. It sampled the next search to *end*, and searches that
rescore end after the others of their probe, so it probably saw few of them. It now samples the next search to begin.

## What it all gained and cost

The live run that had 0.912 now has 0.978 on saturated nodes, with no recalibration. Its searches take 3.2 ms of CPU on average,
where they took 2.0 ms with random deletes. The recall tests on a million rows have at least 0.953, for cross-modal queries of new topics.

Static searches before and after these changes, three alternating runs on 8 cores of one machine:

| | Searches/s before | After | Recall before | After |
| --- | --- | --- | --- | --- |
| 5M x 64 | 38,700 to 41,300 | 35,300 to 38,800 | 0.981 | 0.983 to 0.984 |
| 1M x 768 | 21,000 to 22,500 | 18,300 to 21,800 | 0.971 to 0.973 | 0.970 to 0.980 |

## What is left

Narrow tables exceeded the target, with 0.990 on 100M x 64, and every overlay had the wide bound. Both were
[examined later](search-cost.md).

Recall is a mean. The quarter of the queries with the highest mean rank has 0.91 to 0.95, and steeper targets raised the
lowest of these only to 0.93. Traffic that consists of such queries relies on the monitor.
