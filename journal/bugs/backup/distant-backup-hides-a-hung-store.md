# A distant backup makes a hung store look slow

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** During a backup to a bucket 200 ms away, searches of a table with hung files got 429, and an append got its 503 only after 14.9 s.

**Cause.** The limiters of all stores added to [the same slow time](../../congested-store.md#deadlines-on-a-store-that-answers-slowly).

**Fix.** A destination and a lake table's bucket have their own. Reads count only in the class of commits, because others may go to a source. The same happened on a MinIO 100 ms away, so a call also gets 503 at its deadline if its own request has been silent for 2.5 s. Shared loads and commits report no silence to their callers.

**Test.** `only_a_slow_store_of_the_node_itself_changes_deadlines` and `call_with_a_hung_request_fails_at_its_deadline_on_a_slow_store`.
