# A keyed rerun of `ingest` duplicated rows if its input had changed

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A load stopped, a file arrived, and the command ran again with the printed key. It exited with 1 after "0 rows", and 100 ids were in the
table twice. After the removal of a file, it could duplicate rows with exit code 0.

**Cause.** A batch's key is its position, and the node compared only that batch. A shifted batch committed under an unused key. The [earlier
fix](ingest-rerun-with-new-file-duplicates-rows.md) needs the load's record, and skipped runs with a key.

**Fix.** The first batch commits alone, with the hash of all batches in the header `Vlake-Load-Hash`. The node binds the key to both, so a run with
other batches gets 409 before it sends a second one. That needs no record.

**Cost.** One header in the API, and the first commit of a load is not concurrent. A keyed rerun with more files at the end is now refused too.

**Loads of earlier releases** have no such hash, and may lack their first batch. Before its first commit, a rerun probes which of their keys are in use, and
repeats those batches, which commits nothing and fails if one differs. That costs a second upload of them, and five probes for each `ingest` with
`--idempotency-key`. A load without its first batch is found only with at least its own `--concurrency`. A rerun without the key cannot be told from a second
load, because those releases recorded nothing.

**Tests.** `test_keyed_ingest_with_other_files_commits_nothing`, `test_ingest_resumes_a_load_whose_key_is_bound_only_to_each_batch` and
`test_keyed_ingest_checks_a_load_that_lacks_its_first_batch` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
