# Searches of many earlier snapshots exceeded the memory limit

**Found by** an independent tester of the fixes to indexing and limits (a model).

**Symptom.** Searches of 24 earlier snapshots with 500,000 tombstones each took a node of 256 MiB to 442 MiB.

**Cause.** A snapshot that is replayed from a checkpoint has its own copy of the tombstones. The catalog kept 16 for each table, and the query engine
all of the last seconds, whatever their size. Any number of replays ran at once.

**Fix.** Both caches are also bounded by the size of the tombstones, and always keep the last snapshot. A table [bounds its concurrent replays](../searches/concurrent-earlier-snapshots-get-503.md) by their size, and skips
a replay whose caller has left before it began.

**Cost.** Concurrent searches of different large snapshots that are not cached wait for each other, and may get 503 on a slow store. Snapshots with many
tombstones are replayed more often.

**Tests.** `searches_of_many_earlier_snapshots_stay_within_the_limit` in `crates/vlake/tests/end_to_end/memory/large_reads.rs`.

**Limits.** The bounds are for each table. A running search holds its snapshot outside them.
