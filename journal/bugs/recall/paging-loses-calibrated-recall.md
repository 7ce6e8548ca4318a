# Paging with `id NOT IN` loses recall on the calibrated path (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** A table of 200,000 x 64 has measured searches with a filter that 90% of its rows match. Then 400 cross-modal queries page by excluding the ids of their earlier results.
  The third page has a recall of 0.950 and the fourth 0.944. On the conservative path they have 0.99.
- **Likely cause.** All filters share their classes, and no feature of a search counts its excluded rows. Each page keeps the rows that the earlier ones have missed, as in
  [the same bug of the conservative path](not-in-paging-loses-recall.md), and the stratum's effort was not measured on that.
- **No fix was tried.** A search that excludes ids could stay conservative, or get classes of its own.
- **Test.** `pages_that_exclude_earlier_results_keep_their_recall` in `vlake-node`, an expected failure.

**Fix.** Excluded ids and values count as deleted rows, and raise a calibrated search's effort. At first such filters took the conservative path, which is linear. Its test is no longer an expected failure.
