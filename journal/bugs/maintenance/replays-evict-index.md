# Pinned searches evicted the index of another table

- **Found by** an independent tester of the search fixes (a model). No release had it.
- **Symptom.** Beside pinned searches of three other tables with 400,000 tombstones each, 868 of 1,600 ordinary searches got 429.
- **Cause.** d0667a4, an attempt at [another bug](../searches/pinned-searches-of-several-tables-fail.md), took the replayed snapshots' memory from the index, also from shards in use.
- **Fix.** That commit is undone. Its replacement gives replays only the memory that the shards leave.
- **Test.** `earlier_snapshots_with_many_tombstones_take_only_the_memory_that_the_indexes_leave` in `vlake-query`.
