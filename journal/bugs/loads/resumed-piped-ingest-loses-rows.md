# A resumed `ingest` of a pipe lost and duplicated rows

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `zcat rows.jsonl.gz | vlake ingest t - --idempotency-key job` stopped under 081f52b, and was repeated after the upgrade. It exited with 0,
but 1,434 of 30,000 ids were missing, and as many rows were duplicates. Other runs stopped with a JSON error for valid input.

**Cause.** A regression of the fix that compares the committed batches of an earlier release with the input. It reads the input on a second thread.
Each reader of a pipe's temporary file had a duplicate of one descriptor, so all shared one file offset.

**Fix.** Every input format is read through `FileReader`, which has its own offset and uses positional reads.

**Test.** `concurrent_readers_of_a_pipe_return_all_its_rows` in `crates/vlake/src/input/mod.rs`.
