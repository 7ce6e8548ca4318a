# Earlier snapshots of several tables exceed the memory limit (open)

- **Found by** an independent tester of searches (a model). 081f52b has it too.
- **Symptom.** 12 tables had a million retired tombstones each. One search of an earlier snapshot of each, one after another, took a node of 256 MiB to 487 MiB. Six tables took 274 MiB, and one 112 MiB.
- **Cause.** From the code: each table's `old_snapshots` and `ReplayQueue` get the whole `cache_size_bytes`, and its last snapshot stays until `HISTORY_RELEASE_DELAY`.
- **No fix was tried.**
- **Test.** `tables_share_the_memory_for_earlier_snapshots_with_many_tombstones` in `vlake-catalog`, an expected failure. It checks which snapshots stay cached, not the resident set.
