# A put that the store applies after a purge stores an erased row (open)

**Found by** a developer (a model), during the work on [the completion of a purge](../../purge-completion.md).

**Symptom.** A put fails or is cancelled, and the network delivers it after the purge's last sweep. Or its node was paused for longer than its lease. The table then has an unused object with erased rows.

**Cause.** No store can revoke a request that has left the node, and a put can depend only on the state of its own path.

**Tried.** A node ends its writes before it acknowledges, and one that a purge has not waited for sweeps when it resumes. That leaves seconds for a paused node, and for a delayed request the time until
a GC round picks its bucket. An empty object at each path of unknown outcome would stop a conditional put, but those names are lost with a killed node, and the objects could never be deleted.
Encryption with a key that a purge destroys would end it.

**Test.** `put_that_the_store_applies_after_a_purge_stores_no_erased_value`, an expected failure.
