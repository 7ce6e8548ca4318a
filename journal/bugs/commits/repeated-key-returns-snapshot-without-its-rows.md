# A repeat with `defer=true` returned a snapshot without its rows

**Found by** an independent tester of histories (a model).

**Symptom.** The first call had returned the snapshot that made its rows visible, and the repeat returned that of their commit.

**Cause.** Once a write was visible, nothing told whether its first call had been deferred.

**Fix.** The commit of a deferred write records that in the key index. Without the record a repeat waits for the visible snapshot, also for
a replacement. A repeat without `defer` of a deferred write still returns the visible snapshot, as every call without it does. A 409 for
another `defer` would keep `vlake ingest` from resuming, because it decides that by the table's size.

**Cost.** One more key for each deferred write.

**Tests.** `deferred_repetition_of_a_pending_append_returns_only_when_it_is_visible` in the simulator.
`write_that_the_cached_head_lacks_is_acknowledged_only_when_it_is_visible` covers an earlier fix of the same function that had no test.
