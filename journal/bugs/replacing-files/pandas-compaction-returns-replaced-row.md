# A compaction with pandas returned a replaced row

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** A row had NaN in a column that its upsert omitted. After a compaction with pandas, a search returned the id twice. If both
rows had NaN, the compaction got 400.

**Cause.** pandas writes NaN as null, and the comparison told the two apart. Both added rows then equaled the live row, and the surplus
copy counted as new, although the deleted row had no copy.

**Fix.** Rows are first compared with null for NaN. NaN differs from null only among added rows that have kept the difference. If a deleted
row has no copy, a surplus copy of another row gets 400, as after `fillna(0)`.

**Cost.** A call that leaves out a deleted row and also adds a second copy of a live row with that id is refused.

**Tests.** `test_compaction_that_writes_nan_as_null_keeps_only_the_upserted_row` and
`test_compaction_that_makes_a_deleted_row_equal_to_the_live_one_is_refused`.
