# Each generation discards the queries of the margins

**Found by** the developers (models), in [a study of the main job](../../main-job-regression.md).

**Symptom.** On 30M x 64 with a rebuild every 30 s, the cross-modal class got its third stratum after 130 s or not at all. Meanwhile 0.05 to 0.1% of the searches were in its margin, at 6 to 8 million rows each.

**Cause.** A change of the index drops the pooled queries of each measured stratum, and the margin counted as one. A further stratum needs 83 distinct ones of those, so they had to arrive within one generation.

**Fix.** The queries of a margin stay, like those beyond it. They are measured on the current index in any case. Those that were measured as popular queries are still dropped, so that they can be measured again.

**Cost.** The 40 newest live samples of a margin can predate the change. Its effort stays at least three times that of the strata. The gain was not measured.

**Test.** `change_of_the_index_keeps_the_unmeasured_queries_of_a_margin` in `vlake-query`.
