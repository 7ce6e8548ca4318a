# A write of a search's result overwrote the column `distance`

**Found by** an independent tester (a model). It was a gap in the [fix for written results](../python/written-result-overwrites-columns.md).

**Symptom.** An update with an edited search result replaced the table's own `distance` and `query_index` by the result's fields.

**Cause.** These fields were left out only if the search had also requested the columns of those names, because a caller might want to store a distance.

**Fix.** A write leaves out every marked field but the id and the vector.

**Cost.** A program that stores a search's distance must rename it. A data frame or dicts have no mark, so their `distance` is stored like any column.

**Test.** `test_update_with_a_search_result_keeps_columns_that_it_did_not_request` in `python/tests/test_written_results.py`.
