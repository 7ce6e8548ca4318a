# A log that took over 30 s to load never loaded

**Found by** an independent tester of histories (a model).

**Symptom.** After 220 releases beside 2.5 million tombstones, a restarted node answered 503 without an end. It never became ready, and
indexed no other table.

**Cause.** The load ran inside a probe, whose timeout cancelled it and discarded its progress. `Unavailable` from that table failed the
listing that background work uses for all tables.

**Fix.** The load of a checkpoint, the replay, and any entry with a side object run in a task of their own, which later probes wait for.
A replay that has made progress resumes after a failed read. The background listing waits 2 s for a table and then includes it, and the
indexer and the metrics pass over it until it has loaded. A node still becomes ready only once all tables have loaded.
[The releases](../commits/flush-without-index-node-blocks-appends.md) no longer make a replay slow.

**Failed attempt.** Starting the task only after a probe had timed out did not help a slow side object: newer probes kept taking over the
cache's shared read, and were cancelled in turn.

**Cost.** Only the store's own timeouts end a load that hangs. Checkpoints are still due by counts, so many large deletes make a start slow.

**Tests.** `crates/vlake-catalog/tests/catalog/slow_loads.rs`.
