# Pinned searches of several tables got 503 on a node with free memory (partly open)

- **Found by** an independent tester of searches (a model). [The shared bound for replays](../memory/replays-of-many-tables-exceed-memory-limit.md) caused it.
- **Symptom.** 12 clients each pinned a snapshot with 400,000 tombstones of another table. 39 of 438 searches got 503, at a peak of 342 of 1,024 MiB.
- **Cause.** The snapshots shared only the size of the catalog cache, 26 MiB, and so evicted each other. They were also released after 5 s without a read, and large replays wait for each other.
- **Failed attempt.** d0667a4 let them take half of the query engine's budget too. That [evicted the index](../maintenance/replays-evict-index.md), so it is undone.
- **Fix.** Each plan of the query engine offers the catalog the memory that is left after all its grants, unless a current shard is not granted whole. The section cache keeps twice its size.
  A smaller offer evicts snapshots at once, so they never displace a shard. With such memory, they stay for 60 s without a read.
  With 12 such clients for 25 s on 1,024 MiB, the median search after the first 10 s fell from 315 ms to 3 ms. On 256 MiB, 9 of 261 searches got 503 before and 0 of 669 after. These were single runs on a busy machine.
- **Cost.** While such snapshots are cached, the section cache can only about double between two plans, which are up to 3 s apart.
- **Open.** The first replays still wait for each other, and so do all on a node without spare memory. Their searches can get 503.
- **Tests.** `earlier_snapshots_with_many_tombstones_take_only_the_memory_that_the_indexes_leave` in `vlake-query`, and `earlier_snapshots_use_spare_memory_until_it_is_withdrawn` in `vlake-catalog`.
  `earlier_snapshots_of_several_tables_load_concurrently_within_the_search_timeout` beside it is an expected failure.
