# Searches in a margin displace the ordinary ones

**Found by** the developers (models), in [a study of two suspected regressions](../../outlier-cost.md).

**Symptom.** In the first minute after `calibrate`, the sharded 10M x 768 refused 45 to 51% of its searches, although only a fifth were outside the strata. Before there were margins, it refused that fifth.

**Cause.** By the code, and not by a repetition of that run: admission took each calibrated search for a typical one, also in a margin. Such searches raised the mean by which a search is costly, and were judged at a quarter of their time.
So they shared the start queue with the cheap ones, which refuses all kinds alike.

**Fix.** Admission treats a search in a margin as a conservative one. It does not count in that mean, and if it is costly it runs in slices, under the budget of the costly searches.

**Cost.** On a saturated node, these searches get a quarter of the cores, and their excess is refused first.

**Test.** `excess_of_searches_in_a_margin_is_refused_as_costly` in `vlake-node`.
