# Earlier snapshots of several tables exceeded the memory limit

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** One search of an earlier snapshot with a million tombstones, on each of 12 tables, took a node of 256 MiB to 487 MiB.
- **Cause.** Each table's replays and replayed snapshots had the whole budget.
- **Fix.** Large replays of all tables share one budget. The tables that exceed their share of the snapshots' memory share another, and a new replay evicts the oldest of them.
- **Cost.** Searches that alternate between such snapshots replay them again, wait for each other, and can get 503.
- **Test.** `tables_share_the_memory_for_earlier_snapshots_with_many_tombstones` in `vlake-catalog`.
- **Open.** The query engine still keeps one such snapshot of each table for up to 3 s, and the case peaks at 337 MiB.
