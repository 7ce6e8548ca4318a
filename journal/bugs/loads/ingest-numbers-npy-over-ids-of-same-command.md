# `ingest` numbered a `.npy` file over the ids of another file

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `ingest TABLE rows.jsonl more.npy` gave two vectors the id 0.

**Cause.** The default of `--first-id` depended on the table only.

**Fix.** It also requires that all files of the command are `.npy`.

**Cost.** Such a command needs `--first-id`.

**Tests.** `npy_rows_are_not_numbered_over_pending_rows_or_those_of_another_file` in `crates/vlake/tests/end_to_end/loads.rs`.
