# A filter on an upgraded table waits for the footers of its files (open)

**Found by** the developers (models), as the cost of [a decision](../../absent-attributes.md).

**Symptom.** Until an index node has read the footers, a filter on an attribute without values can get 503, and attributes in `columns` are read from the data files.

**Cause.** The catalog of an earlier release does not tell a column of nulls from an absent one. The first gives no rows, and the second an error.

**Why it is open.** Either answer without the footers is a guess. Each search continues the reads of the one before, so the 503s end.

**Test.** None. It takes a store of an earlier release with thousands of files, and no fixture has one.
