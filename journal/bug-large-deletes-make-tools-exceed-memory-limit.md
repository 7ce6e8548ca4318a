# After large deletes, `snapshots` and `verify` exceeded the memory limit

- **Found by** an independent tester of the operator's tools (a model). 081f52b has it too.
- **Symptom.** With 32 deletes of a million string ids in the retained log, `snapshots --limit 1000` took a node of 512 MiB to 702 MiB, and `verify` to 862 MiB.
- **Cause.** Both decoded 32 side objects at once, outside every budget.
- **Fix.** The listing reads through `Log::stream_entries`, which [reserves their size](bug-log-replay-exceeds-memory-limit.md).
  `verify` reserves it too, and checks the catalog objects of a table for one call at a time. The peaks are now 169 and 179 MiB.
- **Cost.** One HEAD for each side object. Concurrent verifications of one table wait for each other.
- **Limit.** Concurrent listings, and verifications of different tables, each have their own budget.
- **Tests.** `listing_of_snapshots_reads_large_deletes_one_at_a_time` and `concurrent_verifications_read_large_deletes_one_at_a_time` in `vlake-catalog`.
