# Open: a dot index of 081f52b misses longer rows until it is rebuilt

**Found by** an independent tester of the recall fixes (a model).

**Symptom.** 081f52b indexes 600,000 unit rows with a common offset, and appends 30 rows with a norm of 1.3. After an upgrade, ordinary queries have a recall of 0.71 to 0.82, while the status reports that the target
is met. The same table has 1.000 if the new version writes it. In one run, the monitor had raised the recall to 0.983 after 20,000 searches.

**Cause.** The generation's [list of outlying clusters](bug-deleted-outliers-hide-appended-rows-under-dot.md) lacks those that qualify by a row's norm, and nothing marks it as incomplete.

**State.** No fix has been tried, and the changelog asks for `vlake rebuild`. The version of the stop rule in the generation's measurement is no lasting mark, because the next calibration replaces it.
An index node could rebuild such a generation when it first sees it.

**Test.** `dot_search_finds_longer_rows_that_an_earlier_version_has_not_listed` in `vlake-index` is an expected failure with 0.904. It empties the list instead of reading an old store, so a fix in the index node needs another test.
