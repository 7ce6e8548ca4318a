# A compaction that renamed a column returned the replaced row

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An upsert changed `status` and kept the vector. A compaction wrote both rows with that column as `visibility`, and the old value was back.

**Cause.** Rows were compared only by the names that both sides had. They then passed for interchangeable, and their order decided.

**Fix.** The call gets 400 if it must hide one of several added rows that differ, and the removed rows differ too, but no common column tells them apart. Equal
values under two names prove nothing: `is_public` may have become `is_private`.

**Cost.** Such a compaction must leave out the deleted rows.

**Second fix.** Several live rows with one id and one vector that differed only in a renamed column all stayed, but in the order of the new file. That call
now gets 400 too, also if the order is unchanged, which the node cannot tell.

**Third fix.** An independent tester (a model) reordered such rows by renaming a struct's field, by keeping the old column with only nulls, and by converting integers to strings. The rows then
equal no removed row, and were matched in the order of the file. They are now matched by the columns that have kept their values, and get 400 if those do not tell them apart.
Refusing all changed rows would also refuse a backfill of one column.

**Tests.** `test_compaction_with_a_changed_column_reorders_no_rows`, `test_compaction_with_a_renamed_column_reorders_no_rows`, `test_compaction_with_a_renamed_column_returns_no_replaced_row` and `test_compaction_may_drop_the_column_that_tells_two_rows_apart` in
`python/tests/test_row_matching.py`.
