# An invalid row that the source had deleted blocked every later sync

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A row with a NaN was refused, and still was after a deletion vector had removed it.

**Cause.** Validation checked every row, and the deleted positions were applied afterwards.

**Fix.** If a file with deleted rows fails, a second validation skips them. They get no row number, so no index sees their values, and the layout
records how they shift the ids and the vectors. A restore that brings one back registers the file again. The
checks of the other columns skip those rows too.

**Cost.** Such a file is read twice, and its layout grows with its deleted rows.

**Tests.** `deleted_rows_may_be_invalid_and_the_others_are_read_exactly` in `vlake-table`.
`test_deleted_row_may_be_invalid_until_a_restore_brings_it_back` in `python/tests/test_sync_delta.py`.
