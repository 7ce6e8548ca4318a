# A long idempotency key stopped a Python write after its first part

**Found by** an independent tester of the clients and connectors (a model), who read the code.

**Symptom.** An append of several parts with a key of 255 bytes committed its first part and failed. No repeat with that key could complete it.

**Cause.** The later parts have the key `KEY/INDEX`, which exceeded the node's limit of 256 bytes.

**Fix.** The client checks the key of the last part before the first commit, as `ingest` does.

**Test.** `test_key_that_is_too_long_for_the_parts_commits_nothing` in `python/tests/test_resumption.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
