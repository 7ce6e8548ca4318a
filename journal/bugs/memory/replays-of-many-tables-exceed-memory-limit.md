# Earlier snapshots of several tables exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** One search of an earlier snapshot with a million tombstones, on each of 12 tables in turn, took a node of 256 MiB to 487 MiB.
- **Cause.** Each table's replays and replayed snapshots had the whole budget, and the query engine kept a view of each.
- **Fix.** Large replays of all tables share one budget. The tables that exceed their share of the snapshots' memory share another, and a new replay evicts the oldest of them.
  Only one table keeps an earlier view above the limit for tombstones. A replay waits for its turn before it reads a large side object; without that, the 12 searches at once took 328 MiB.
  The peak is now 163 MiB.
- **Cost.** Searches that alternate between such snapshots replay them again, wait for each other, and can get 503.
- **Tests.** `tables_share_the_memory_for_earlier_snapshots_with_many_tombstones` and `first_replays_of_many_tables_read_large_deletes_one_at_a_time` in `vlake-catalog`, and `only_one_table_keeps_an_earlier_view_with_many_tombstones` in `vlake-query`.
