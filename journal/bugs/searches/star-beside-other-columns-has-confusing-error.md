# `columns` with `*` and another name got a confusing error

**Found by** an independent tester (a model).

**Symptom.** `"columns": ["*", "g"]` got 400 with the message that no file has the column `*`.

**Cause.** `*` stands for all columns only if it is the only name. Beside others it is a plain name, because a file may have a column of that name.

**Fix.** If no file has such a column, the error says to send only `["*"]`, or to name each column.

**Test.** In `crates/vlake-table/tests/table/columns.rs`, after the check of an unknown column.
