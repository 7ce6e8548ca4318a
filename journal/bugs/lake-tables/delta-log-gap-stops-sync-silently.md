# After an interrupted cleanup of the Delta log, every sync reported no change

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The cleanup had deleted the next commit, and not the synced one.

**Cause.** The absence of the next commit was taken as proof that there is no later one.

**Fix.** The sync lists the log after its version.

**Cost.** A sync without a new version sends a listing in place of a HEAD.

**Tests.** `test_sync_passes_the_gap_that_an_interrupted_cleanup_leaves_in_the_log` in `python/tests/test_sync_delta.py`.
