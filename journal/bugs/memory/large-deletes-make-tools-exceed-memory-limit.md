# After large deletes, `snapshots` and `verify` exceeded the memory limit

- **Found by** an independent tester of the operator's tools (a model). 081f52b has it too.
- **Symptom.** With 32 deletes of a million string ids in the retained log, `snapshots --limit 1000` took a node of 512 MiB to 702 MiB, and `verify` to 862 MiB.
- **Cause.** Both decoded 32 side objects at once, outside every budget.
- **Fix.** The listing reads through `Log::stream_entries`, which [reserves their size](log-replay-exceeds-memory-limit.md).
  `verify` reserves it too, and checks the catalog objects of a table for one call at a time. The peaks are now 169 and 179 MiB.
- **A second cause.** Each listing, and each table's verification, had its own budget. On 8 tables with a delete of a million string ids each, 32 concurrent listings took a node of 512 MiB to 604 MiB,
  and 32 verifications to 586 MiB. Now their reads are counted [as those of a replay are](concurrent-replays-exceed-memory-limit.md), and one listing or step of a verification at a time may load
  more than a sixteenth of the catalog cache. The lock is not that of the replays, so no search waits for it. The peaks are 194 and 241 MiB.
- **Cost.** One HEAD for each side object. Concurrent verifications of one table wait for each other, and so do large listings and verifications of all tables,
  [in time slices](../maintenance/verify-delays-listing-of-other-table.md).
- **Tests.** `listing_of_snapshots_reads_large_deletes_one_at_a_time`, `concurrent_verifications_read_large_deletes_one_at_a_time`,
  `listings_and_verifications_of_many_tables_read_large_deletes_one_at_a_time` and `stalled_listing_of_large_deletes_blocks_no_replay_and_no_inspection_of_a_small_table` in `vlake-catalog`.
