# Open: an attribute of pandas periods is returned as ordinals in an upgraded table, or if its files disagree

**Found by** an independent tester (a model).

**Symptom.** A column with an Arrow extension type is an attribute. An earlier release wrote its files, or they have different types. Python returns the storage type: 652 for the month 2024-05.
That is the number which a filter compares, and which earlier releases returned.

**Cause.** A search takes an attribute from the index and opens no file, so only the catalog can give its type. Earlier releases recorded the storage type, and files that disagree leave none.

**Why it is open.** Taking the type from the footers only when a search happens to open them would make it change between two searches. The upgrade would have to survey every file of each table with an
integer attribute, and the index would need each row's type for files that disagree. Neither was built.

**Remedy.** Remove the column from the attributes, or convert the ordinals with `pandas.PeriodIndex.from_ordinals`.

**Tests.** `test_periods_of_an_attribute_are_never_returned_as_ordinals` in `python/tests/test_parquet_metadata.py` is an expected failure.
`test_periods_are_returned_once_their_column_is_no_attribute` checks the remedy.
