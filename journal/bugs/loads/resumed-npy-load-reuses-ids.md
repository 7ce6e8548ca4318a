# A resumed `.npy` load reused the ids of other rows

**Found by** an independent tester of the fixes to the clients (a model).

**Symptom.** `ingest a.npy` failed before its first commit, another load took the ids from 0, and the rerun took them again.

**Cause.** A load with a record skipped the check for an empty table, since the table's rows could be its own.

**Fix.** It skips the check only if one of its batches has committed. It asks the node, with an empty append under each batch's key, which
gets 409 if the key is in use and 400 otherwise. A mark in the record would miss a commit whose response was lost.

**Cost.** A rerun sends one such request if its first batch has committed, and at most 256.

**Test.** `npy_load_without_a_commit_does_not_resume_over_the_ids_of_other_rows` in `crates/vlake/tests/end_to_end/loads.rs`.
