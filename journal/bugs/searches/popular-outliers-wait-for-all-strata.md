# Popular outliers wait for all strata

**Found by** the developers (models), in [a study of two suspected regressions](../../outlier-cost.md).

**Symptom.** On 100M x 768, [2.5% of the searches were conservative](searches-stay-conservative-after-deletes-and-a-rebuild.md) while the learner measured one enabled stratum after the other, in 7 to 17 s each.

**Cause.** A popular query outside the strata was measured only when no stratum and no margin needed a step, and a new generation makes them all need one. That is also when popular queries become outliers, because their tombstones are gone.

**Fix.** A step for the eight most popular outliers goes before a margin or an enabled stratum, if one of them has had eight searches and the last step was of another kind.

**Cost.** Each other step can wait for eight conservative searches. It has sixteen itself.

**Test.** `frequent_outlier_is_measured_before_the_strata_of_a_new_generation` in `vlake-node`.
