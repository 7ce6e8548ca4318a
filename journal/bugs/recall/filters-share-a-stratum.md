# An anti-correlated filter got the effort of a selective one

**Found by** the first run of correlated filters on the calibrated path, with `benchmarks/search_growth.py`.

**Symptom.** A table of 5M x 64 had learned a random filter and some selective ones. A filter for the half of 1,000 topics that is farthest from each query was then admitted, and had a
recall of 0.80. With the farthest 13% it was 0.84, until an audit disabled the stratum. On the conservative path such filters had 0.99.

**Causes.**

1. The outlier score is a norm, so it does not say which feature is unusual. A sparsity of 1 and a skew of 1 gave about the same score, and so the same stratum.
2. The matches of such a filter are *remote*: a few lie in the clusters around the query, and most elsewhere. The few are the rows of their clusters that least resemble the query.
   The search found ten of them in 45 to 200 clusters, and stopped with a recall of 0 to 0.5. Its features were those of a filter that has few matches overall.

**Fix.**

- A search with a filter has a *regime*: sparse or not, skewed or not, the order of magnitude of its listed matches, or remote. Each regime has its own range of scores, and so its own strata.
  The regime takes the place of the skew among the features, so the stored format is the same. A class may have 16 strata instead of ten.
- A calibrated search that is sparse or skewed also opens 32 evenly spaced clusters. Its matches are remote if those, or any later round, have 1.5 times the first round's share. After a listing, it compares the counts of the nearest clusters with those of all.
- An admitted search with remote matches gets an effort of 8, and a skewed one at least 0.5.

**Failed attempts.** The regimes alone left 0.93 for the farthest 13% and 0.91 for the farthest 1%: that was the second cause. I then tried to make the rank rule correct itself. These are the recalls of 100 queries at a forced effort, without any class:

| Rule | Random 1% | Random 0.1% | Farthest 0.1% | Farthest 1% | Farthest 13% | Farthest 50% | Farthest 90% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Effort 0.2 | 0.92 | 0.86 | 0.54 | 0.33 | 0.50 | 0.73 | 0.91 |
| Effort 1 | 0.98 | 0.97 | 0.91 | 0.81 | 0.98 | 0.98 | 1.00 |
| Effort 0.2, but 1 under skew, which also compares whole clusters and lowers the growth that a further round needs | 0.92 | 0.86 | 0.72 | 0.52 | 0.90 | 0.98 | 0.99 |
| That, and a listing for every sparse filter | 0.92 | 0.88 | 0.72 | 0.52 | 0.88 | 0.98 | 0.99 |
| That without the listing, and at least 3.5 times the mean rank of a sparse filter's rows | 0.93 | 0.90 | 0.89 | 0.79 | 0.97 | 0.99 | 0.99 |

The farthest 1% needed an effort of 7.6, so no rule on the ranks of the rows that were found suffices. I also guessed that an effort measured on an exhaustively scanned filter would be far too low for a wide one.
On 500,000 rows it was not (0.998): those samples share their neighbors, which raises the least effort.

My first test for remote matches applied only to a sparse first round. A run on new data then gave cross-modal queries with the farthest 50% a recall of 0.91: their first round was not sparse, and the farthest 99% had taught their stratum.

**Result.** On that data, in a sequence of 16 correlated and anti-correlated cases, the anti-correlated ones have 0.995 or more, from their first search on.

**Cost.** The sample raised the clusters of a random filter with 0.1% from 760 to 811, and left one with 13% as it was. The farthest 90% now count as remote, and scan 4.4 million rows instead of 2.4 million. A new regime is conservative until about 80 of its searches have been measured.
A search that leaves the calibrated path now keeps its listing.

**Tests.** `anti_correlated_filter_is_admitted_only_by_its_own_measurements`, in the recall tests of `vlake-node`. A table of its size has too few clusters to lose recall, so it checks the admission: 74% without the fix.

`dense_filter_with_remote_matches_keeps_its_recall_in_a_low_effort_stratum`, in the tests of `vlake-index`, covers a first round that is not sparse. It searches the farthest 50% of 200 topics on 100,000 rows with cross-modal queries,
in a stratum that it gives the lowest effort. The admitted searches have a recall of 0.999, and of 0.947 if only a sparse first round is tested for remote matches.
