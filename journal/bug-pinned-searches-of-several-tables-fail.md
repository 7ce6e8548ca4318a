# Pinned searches of several tables get 503 on a node with free memory (open)

- **Found by** an independent tester of searches (a model). [The shared bound for replays](bug-replays-of-many-tables-exceed-memory-limit.md) caused it.
- **Symptom.** 12 clients each pinned a snapshot with 400,000 tombstones of another table. 39 of 438 searches got 503, at a peak of 342 of 1,024 MiB.
- **Cause.** The snapshots shared only the size of the catalog cache, 26 MiB, and so evicted each other.
- **Failed attempt.** d0667a4 let them take half of the query engine's budget too. 6 of 1,302 searches still got 503, and it [evicted the index](bug-replays-evict-index.md), so it is undone.
  From the code: a snapshot is released after 5 s without a read, and large replays wait for each other.
  The shared bound stays, because a node exceeded its memory limit without it.
- **Test.** `earlier_snapshots_of_several_tables_load_concurrently_within_the_search_timeout` in `vlake-catalog`, an expected failure.
