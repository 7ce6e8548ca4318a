# A write left out the caller's own `distance`

**Found by** an independent tester (a model). It came with the [recognition of results](written-export-overwrites-columns.md), and was never released.

**Symptom.** New distances were merged with the data frame of a scan, and upserted. The column was cleared.

**Cause.** A `distance` before `file` counted as a search's field. The merge has the same columns in the same order as a search's result, so no rule can tell them apart.

**Fix.** The write is refused, and the message names both remedies. Beside `columns.distance` it is certainly the field.

**Rejected.** Storing it, as 6ef9239c did. A search's distances then overwrite the table's own.

**Cost.** The data frame of a search can no longer be written without dropping its `distance`.

**Test.** `test_distance_that_may_be_a_field_is_neither_stored_nor_dropped`.
