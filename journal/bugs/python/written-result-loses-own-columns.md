# An upsert of a result set the row's own `file` or `id` to null

**Found by** an independent tester (a model). It was a gap in the [fix for written results](../python/written-result-overwrites-columns.md).

**Symptom.** After the caller had dropped `file` and `row`, as the docs say, the row's own `file` went to a new column `columns.file`. With another `id_column`, an own column `id` became null if it equalled the id in all returned rows. A requested `id` added a column `columns.id`.

**Cause.** The prefix was removed only beside a marked field. And a result omitted the column `id` by its values, not by the table's `id_column`.

**Fix.** In all forms of rows, `columns.NAME` is stored as `NAME` if that is the name of a result field and the rows have no such column. A repeated id is left out. A result always has the own column `id` of a table with another `id_column`.

**Rejected.** Deciding by the table's columns: the stored names of the same rows would then depend on earlier writes.

**Cost.** Python cannot write a column that is really named `columns.file` without a column `file` beside it, and so for the other fields.

**Test.** `test_result_without_its_position_keeps_the_columns` in `python/tests/test_written_results.py`.
