# One missed neighbor excludes a query for good

**Found by** the developers (models), in [a study of the main job](../../main-job-regression.md).

**Symptom.** On 30M x 64, an ordinary cross-modal query with 0.06% of the searches was excluded in the 70th second. It then scanned 2.7 million rows in place of its stratum's 90,000, for the rest of the run. The log does not have its recall.

**Cause.** A query with 2% of its stratum's sampled searches was excluded if no effort gave it a recall of 0.965. With ten results, one miss of one copy suffices, although that lowers the stratum's mean by only 0.002. No exclusion expires.

**Fix.** Queries that miss a tenth of their neighbors stay in the stratum with their full weight, as long as together they use at most a third of its allowed miss rate. The curve then keeps the mean with them. All others are excluded as before.

**Cost.** Such a query can have a recall of 0.9 in place of that of the conservative path, and its stratum gets the effort that compensates for it.

**Test.** `frequent_query_is_excluded_only_if_its_misses_matter` in `vlake-query`.
