# A revoked key blocked each rerun of `ingest`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A run with other files revoked the key of a stopped load, and the response was lost. Each run with the original files then got 409 on an empty table.

**Cause.** The record of the stopped load stayed, and the rerun took the [revocation](late-ingest-request-duplicates-rows.md) for its first commit.

**Fix.** If the recorded key is in use, the rerun repeats the revocation, which succeeds only if that is what used the key. It then starts a new load.

**Cost.** One more request for a resumed load.

**Tests.** `test_ingest_replaces_a_recorded_key_that_was_revoked` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
