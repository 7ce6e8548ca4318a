# `ingest` numbered a `.npy` file from 0 beside pending rows

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** Two vectors got each id while a deferred load waited for its rebuild.

**Cause.** The check for an empty table used `row_count`, which leaves out pending rows.

**Fix.** It adds `pending_row_count`, and reads both after the validation, just before the first commit.

**Cost.** None. Two commands that pass the check before either has committed can still use the same ids.

**Tests.** `npy_rows_are_not_numbered_over_pending_rows_or_those_of_another_file` in `crates/vlake/tests/end_to_end/loads.rs`.
