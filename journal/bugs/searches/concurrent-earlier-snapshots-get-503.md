# Concurrent searches of different earlier snapshots got 503

**Found by** an independent tester of the fixes to searches and memory (a model).

**Symptom.** 24 clients each searched another snapshot of a table of 50 rows, on a store with S3's latency. 14 to 18 searches got 503. 081f52b answered all within 0.73 s.

**Cause.** [An earlier fix](../memory/earlier-snapshots-exceed-memory-limit.md) ran one replay at a time, whatever its size. Its cache also counted shared tombstones once for each snapshot, and so evicted early.

**Fix.** Replays draw on a budget of the size of the catalog's cache, and up to 16 run at once. The size of a snapshot is unknown before its replay, so a table's first replay runs alone. A later one reserves the
largest size so far, or that of the head's tombstones if it is larger. Callers for one snapshot share a replay. The cache counts shared ids and hash tables once.

**A second fix.** Snapshots whose tombstones took more than half of that budget were still replayed one at a time, each from its checkpoint. Now a replay delivers each snapshot that it passes and that a caller
waits for, and continues for up to a checkpoint interval to reach further ones. Sharing only the decoded checkpoint was rejected: each replay would then build its own tables for the deletes after it.

**Cost.** Large snapshots with different checkpoints, or [of different tables](pinned-searches-of-several-tables-fail.md), still wait for each other.

**Tests.** `replays_of_small_snapshots_overlap`, `replays_of_snapshots_whose_tombstones_fill_the_cache_overlap` and `concurrent_callers_get_their_own_snapshots_from_one_replay_in_any_order` in `crates/vlake-catalog/tests/catalog/slow_loads.rs`.

The reservation is an estimate, which [a later fix](../memory/concurrent-replays-exceed-memory-limit.md) checks.
