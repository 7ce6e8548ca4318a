# A replacement lost a new row of an id that had a deleted and a live row

**Found by** an independent tester of the known limits (a model).

**Symptom.** The added file had the live row and a row with a third vector. The call answered 200, and hid the second.

**Cause.** No more rows of an id stayed than were live.

**Fix.** A row that equals no removed row stays if each deleted row of its id has a copy of its own. Otherwise it may be a changed copy of
the deleted row, and the call is refused. An id that has only deleted rows, and no more added ones, is still matched by id alone: a program
that embeds all rows again must not bring deleted ones back.

**Cost.** A compaction that converts the vectors of an id with a deleted and a live row is refused. It used to keep the last row.

**Tests.** The unit tests of `row_matching.rs`, and `columns_tell_a_deleted_row_from_a_live_one_with_its_id_and_vector`, end to end.
