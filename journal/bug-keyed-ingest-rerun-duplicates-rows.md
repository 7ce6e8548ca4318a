# A keyed rerun of `ingest` duplicated rows if its input had changed

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A load stopped, a file arrived, and the command ran again with the printed key. It exited with 1 after "0 rows", and 100 ids were in the
table twice. After the removal of a file, it could duplicate rows with exit code 0.

**Cause.** A batch's key is its position, and the node compared only that batch. A shifted batch committed under an unused key. The [earlier
fix](bug-ingest-rerun-with-new-file-duplicates-rows.md) needs the load's record, and skipped runs with a key.

**Fix.** The first batch commits alone, with the hash of all batches in the header `Vlake-Load-Hash`. The node binds the key to both, so a run with
other batches gets 409 before it sends a second one. That needs no record.

**Cost.** One header in the API, and the first commit of a load is not concurrent. A keyed rerun with more files at the end is now refused too.

**Limit.** A load that an earlier release began has no such hash. It resumes, and only its batches are compared, each with its own key.

**Tests.** `test_keyed_ingest_with_other_files_commits_nothing` and `test_ingest_resumes_a_load_whose_key_is_bound_only_to_each_batch` in
`python/tests/test_commands.py`.
