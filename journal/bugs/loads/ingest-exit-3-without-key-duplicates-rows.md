# `ingest` asked for a retry without its key

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** The node died while a deferred load waited for its rebuild. The command exited with 3, and the retry doubled the
table.

**Cause.** The final wait lay outside the error context that names the key.

**Fix.** One context covers every step after the choice of the key, and the [record of the
load](interrupted-ingest-duplicates-rows.md) stays until the wait has ended.

**Cost.** None.

**Tests.** `ingest_whose_node_dies_during_the_final_wait_resumes` in `crates/vlake/tests/end_to_end/bulk_load.rs`.
