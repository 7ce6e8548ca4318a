# A dot index of 081f52b missed longer rows until it was rebuilt

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** 081f52b indexed 600,000 unit rows with a common offset, and appended 30 rows with a norm of 1.3. After an upgrade, ordinary queries had a recall of 0.71 to 0.82, while the status reported that the target
was met. The same table had 1.000 if the new version wrote it.

**Cause.** The generation's [list of outlying clusters](../recall/deleted-outliers-hide-appended-rows-under-dot.md) lacked those that qualify by a row's norm, and nothing marked it as incomplete.

**Fix.** A new model has format version 3, with an unchanged layout. Under `dot`, a search treats the list of an older model as full, so it opens all clusters, up to 4,096. If that model projects its rows, the search also widens
its bound for the whole query outside the scan space, because the old offsets lack the gain there. An index node rebuilds such a generation once.

With the real programs, a table that 081f52b had built had 0.684 under that release, and 1.000 under the new one before its rebuild.

**Cost.** One rebuild of each `dot` table, and until then about 1 µs a cluster for each search, with a call to every owner.

**Tests.** `dot_search_finds_longer_rows_that_an_earlier_version_has_not_listed` in `vlake-index` had 0.904, and has 1.000. It empties the list, and now also gives the model version 2.
`model_of_version_2_is_outdated_under_dot_or_with_a_projection` checks the mark on which the index node acts.
