# A compaction returned a deleted row and hid the live one

**Found by** an independent tester of the known limits (a model).

**Symptom.** Both rows had one id and one vector, and the compaction wrote the newer file first.

**Cause.** Rows with equal vectors were told apart by their order.

**Fix.** They are compared by the other columns that all their files have. Rows that are equal in those too are interchangeable.

**Cost.** The columns of such rows are read, one file at a time.

**Tests.** `columns_tell_a_deleted_row_from_a_live_one_with_its_id_and_vector`, end to end, and the unit tests of `row_matching.rs`.
