# Python answered a read of the new table's snapshot from the alias's old table

**Found by** an independent tester (a model).

**Symptom.** A `Table` had searched its alias at snapshot 2. The alias changed, and a write to the new table returned snapshot 2. A search of that snapshot returned the old table's row.

**Cause.** The [client](retry-reaches-another-table.md) sent a snapshot number to the table that had last returned it, but all tables count from 1.

**Fix.** The `snapshot` of a write is an `int` that carries its table's uuid. A plain number that the object has from one table is refused if the alias now points to another one that has reached it.

**Test.** `test_snapshot_number_of_both_tables_is_not_guessed`. `test_cursor_and_snapshot_stay_with_their_table` relied on the guess, and now reads a number that only the old table has.

**Rejected.** Always reading the current table would silently move a follow-up read to other rows. The number in Arrow metadata is text, so it cannot carry its table.

**Cost.** A read through an alias of a plain number that the object has seen first reads the status.
