# A new concentric class makes searches conservative

**Found by** the developers (models), in [a study of two suspected regressions](../../outlier-cost.md).

**Symptom.** While 1M x 768 learned noisy cross-modal traffic, some of those searches left the margin for the conservative path. Each refined 82,000 rows in place of 2,700, and on a disk cache each such row is a read.
They were 0.9% of all searches in the first 25 s, and refined more rows than all others together.

**Cause.** A concentric class takes all vectors beyond the inner class from its first commit on, when it has only its first stratum. The other fifth of its traffic had no stratum and no margin until two further measurements had ended.
That took 25 s on the sharded 10M x 768. The test of that traffic missed it, because learning takes no simulated time.

**Fix.** Until a concentric class has a margin, a query that none of its strata has is classified by the next inner class, exactly as before the class was added.

**Cost.** A second Mahalanobis distance for those queries.

**Test.** `concentric_class_makes_no_query_of_the_inner_margin_conservative` in `vlake-node` searches the snapshot of each commit. Without the fix, 37 of 200 searches are conservative after the first.
