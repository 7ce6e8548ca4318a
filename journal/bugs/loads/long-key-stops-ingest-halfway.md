# A long key stopped `ingest` halfway

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With an `--idempotency-key` of 254 bytes, ten batches committed, and the next got 400, also in each rerun.

**Cause.** A batch's key ends with its index, and only the node checked its length.

**Fix.** The command checks the key of its last batch before the first commit.

**Cost.** None.

**Test.** `test_key_that_is_too_long_for_the_last_batch_commits_nothing` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
