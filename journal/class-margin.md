# The margin of a class

## Problem

A query was either in a stratum, or it took the conservative path, which is linear in the table. So the few searches outside the strata set the throughput:

- A sharded table of 10M x 768 [served no rate without refusals](time-budget-768.md), because a fifth of its searches were conservative after `calibrate`, and stayed so.
- On 30M x 64, [one run of three peaked at half the rate](cost-of-recall-fixes.md#the-run-that-peaked-at-7500), with 1% of conservative searches.

## Causes

The figures of this entry are single runs in process, on generated rows, after `calibrate` with 4,000 queries of each kind. The machine was saturated, so they are counts and no times.

**A little noise moves all queries of a class at 768 dimensions.** The benchmark calibrates on queries without noise, and adds noise of a tenth of the norm to each live one. A tester had guessed that the Mahalanobis test rejects that.
These are the median vector scores on 150,000 x 768. The second stratum ends at about 2.3.

| Norm of the noise | 0 | 0.05 | 0.1 | 0.15 | 0.3 |
| --- | --- | --- | --- | --- | --- |
| Stored-like | 0 | 0 | 0 | 0.5 | 3.8 |
| Cross-modal | 0 | 0.1 | 4.5 | 9.3 | 28.6 |

Most directions of the class have only the variance that the regularization adds, which is 1% of the class's mean variance. Cross-modal queries share a large offset, so their class has a small variance, and the same noise weighs
several times as much. At 64 dimensions, no such direction exists, and noise of 0.3 leaves the medians at 0.

**Such traffic could be impossible to learn.** A further stratum reaches at most twice the last score plus 1. A detached one needs a usual vector, and a new class needs a distant mean. Queries beyond the first limit, around the same mean, were none of these.
With noise of 0.1, a part is within that limit. But on 1M x 768 with 150 live searches a second, no stratum was added for it in 80 s.

**The strata leave a tail.** Two strata were meant to hold 99.4% of the distinct queries. They held 98.0 to 99.2% on four tables, because their quantiles come from few samples. A third stratum needs 83 distinct queries of that tail, and live traffic
repeats its queries. On 10M x 64 at 1,000 searches a second, none was added in two minutes, and 0.27% of the answers stayed conservative. Their scores were between 2.5 and 4, just beyond the second stratum. No query was excluded, and no stratum
disabled, which were my first two guesses for the slow run on 30M x 64. That run itself was not repeated.

## Design

| Part | Rule |
| --- | --- |
| Margin | A last stratum of each class. It has the queries that would be in a stratum without the *tolerated noise*, and those whose vector score and feature score sum to at most what the next stratum could reach |
| Tolerated noise | Isotropic, with 3% of the table's variance: two such copies of one query lie at the limit for copies. Its squared Mahalanobis distance follows from the Frobenius norm of the whitening matrix |
| Measurement | As that of any stratum, on 80 queries: up to 40 live ones, and samples of the outermost strata that noise has moved to the margin's outer edge. It is repeated when a stratum is added, and on each new generation |
| Effort | That of its curve, and at least three times that of each attached stratum. If one of those has none, the margin admits nothing |
| Bounded checks | Unless only noise has put it in the margin, a search starts again with the conservative checks of the scan bound and of the cells. It leaves out those that open clusters, so it reads at most the clusters of the rank rule. Then it is classified again |
| Audits, corrections and bursts | As for an outer stratum. A burst of usual vectors with tolerated noise disables nothing |
| Learning | The margin's searches are sampled like rejected ones, and their CPU time counts toward urgent learning. So frequent ones get a cheaper stratum |
| Concentric class | If the vectors beyond a class's strata have a median score of at least 1 beyond them, they are no tail. They become a class with the same mean and whitening matrix, and their own scales. That takes 288 distinct queries, and no covariance. Those in the margin wait there meanwhile |

## Options

The table has 1.5M x 192, and 20 planted rows for each of 50 random concepts. The foreign queries are 200 stored-like ones with a concept of weight 1.5. The conservative path gives them 0.997 with 1.44M rows.
The ordinary queries are 3,000 stored-like ones. Their two strata scan 7,300 and 17,800 rows, and the margin has 1.9% of them.

| Margin | Foreign: share in the margin, recall there, recall of all | Ordinary: rows in the margin, recall there, conservative of 3,000 |
| --- | --- | --- |
| Three times the effort, and no checks | 30%, 0.782, **0.923** | 113,000, 0.995, 1 |
| Twice the effort, and the bounded checks | 23%, 0.927, 0.972 | 443,000, 0.993, 1 |
| Three times, and the bounded checks | 21%, 0.973, 0.982 | 562,000, 0.998, 1 |
| That, and a second classification (chosen) | 12%, 0.963, 0.984 | 559,000, 0.998, 1 |
| That with the plain sum of the scores, and one classification (chosen) | 8%, 0.969, 0.986 | 558,000, 0.998, 2 |

In the first four rows, the lesser score counted only with its part beyond the first stratum. The product combines the last two. A cross-modal search in the margin scans 990,000 rows there, in place of 80,000 and 156,000 in the strata.
With noise of 0.1 on 150,000 x 768, it scans 53,000 rows in place of 31,000, at a recall of 0.984.

What failed:

- **More effort alone.** It was my first design, and it served all ordinary outliers at a recall above 0.99. But the suite's rare concepts fell to 0.927, and to 0.945 with a narrower margin. Those rows are in cells that no rank selects.
- **A limit on the larger of the two scores,** as the strata have. At 64 dimensions it admitted all of 40 random vectors. Those are far out in both scores, and of 10,000 ordinary queries, only 11 had a sum above 4.8.
- **No measurement of popular queries in the margin,** to save their conservative references. The learner observes a query without the checks, and so took one for the margin's that each client's search left for the conservative path.
- **A concentric class only for what no stratum can reach.** On 1M x 768, the noisy queries then got a third and a fourth stratum, each with a burst that doubled its effort. A stratum has one limit for both scores, so these also admitted far more unusual results.
- **A usual share of 0 for the margin.** Beside a single stratum it has a fifth of the traffic, which then counted as a burst.

Not built: a regularization that absorbs the noise. It would have to be about ten times as large to absorb this benchmark's noise, the next traffic could exceed it, and it leaves the tail.

## Results

These are single runs of `vlake-bench live` on one query node, with writes. Other programs saturated the machine, so refusals and times say nothing. *Before* is the same program with margins and concentric classes turned off.
*After* predates the present rule for concentric classes.

| Load | | Calibrated answers, % | Recall@10, stored-like and cross-modal |
| --- | --- | --- | --- |
| 1M x 768, seed 61377, after `calibrate`: 60 s at 150 searches a second, after 20 s of them | Before | 79.16 | 0.981, 0.990 |
| | After | 100.00, also in the first 20 s | 0.974, 0.987 |
| 10M x 64, seed 7301, a new table: 120 s at 1,000 a second, after 60 and 90 s of them | Before | 99.73 | 0.976, 0.983 |
| | After | 99.37 | 0.973, 0.976 |

The last run shows no gain: its learner got so little CPU time that the cross-modal class had its second stratum only during the run, and its margin at the end. Another such run learned no class at all.

One run on an idle machine had the sharded table of 10M x 768, after `calibrate`, at 2,000 searches a second on 24 cores. It predates the present rule for concentric classes too. **For 37 s it still refused nearly all cross-modal searches,**
until they had a stratum. Such a search takes 37 ms of CPU time there in a stratum, so 400 a second at three times the effort exceed the cores. The run does not show whether the margin had admitted them. Afterwards, 99.98 to 100% of the offered
searches were calibrated, with recalls of 0.972 and 0.976, and the peak was 1,875 a second. About 45% of the CPU time went to reads from the disk cache: 7,600 single rows for a cross-modal search.

In the test of noise of 0.14 on 30,000 x 768, a search scans 13,900 rows without the noise, 29,500 in the margin, and 12,100 once the concentric class is measured. The recalls are 0.969, 0.990 and 0.965.

## Cost

A class has 80 more samples, with 16 conservative searches among their references, in `calibrate` and on each generation.

## What remains

- The bounded checks find a planted row only in an opened cluster. On a much larger table, the foreign queries that the margin admits will have a lower recall than above. The sum of the scores keeps their share low, and a burst of them disables the margin.
- [Rare queries inside a stratum](bugs/recall/rare-queries-resemble-measured-traffic.md) are unchanged. The bounded checks would cost each search five times its rows.
- A margin is measured after the strata that have their queries, and at background priority unless learning is urgent. Until then the tail is conservative.
- A class whose traffic all moves to the margin has three times its cost until it is measured again. The margin's own curve may suffice for noise, without that factor. That was not tried.
- Real embeddings were not measured.
- A frequent query that is excluded, or is far beyond the margin and fails its own measurement, is still linear.
