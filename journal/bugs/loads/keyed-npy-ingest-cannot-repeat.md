# A keyed `ingest` of a `.npy` file could not be repeated

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The same command with the same `--idempotency-key` was refused until `--first-id 0` was added.

**Cause.** The check that default ids need an empty table did not ask whether the key had a commit.

**Fix.** It is skipped for such a key. If that belongs to other rows, the first batch gets 409.

**Cost.** One more request for such a rerun.

**Test.** `test_keyed_ingest_of_a_matrix_can_be_repeated` in `python/tests/test_commands.py`.
