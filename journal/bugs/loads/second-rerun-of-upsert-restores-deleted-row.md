# The second rerun of a stopped upsert restored a deleted row

**Found by** an independent tester (a model).

**Symptom.** An upsert stopped, and a row was appended. A rerun stopped before its first part. One of the upsert's ids was deleted, and the third run brought it back.

**Cause.** The rerun had aborted the first load, and begun an empty one. The third run checked only that one, which had no rows that a delete could have hit.

**Fix.** While the open load has no part, the aborted loads of that input decide.

**Test.** `second_rerun_of_an_upsert_undoes_no_delete_after_a_first_without_parts`.
