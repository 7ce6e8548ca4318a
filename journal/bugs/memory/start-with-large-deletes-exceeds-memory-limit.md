# A node that opened many tables after large deletes exceeded its memory limit

- **Found by** the model that [bounded concurrent listings](large-deletes-make-tools-exceed-memory-limit.md).
- **Symptom.** Each of 8 tables had a delete of a million string ids since its last checkpoint, and had retired those tombstones. A new node of 512 MiB peaked at 540 to 610 MiB while it started.
  After 280 further commits to each table, it took 75 MiB.
- **Cause.** A node opens its tables concurrently, and each replay to a head had [its own budget](log-replay-exceeds-memory-limit.md).
- **Fix.** The first load of a head is counted as a listing is, and one at a time may load more than a sixteenth of the catalog cache. Smaller ones never wait.
  A holder of the lock that loads no object for 5 s releases it and queues again, so a stalled table delays another large one by at most 10 s. Listings and verifications got the same rule:
  before, one stalled listing blocked the large listings of all tables.
- **Rejected.** A timeout for each waiter. On a slow machine all waiters would reach it together, and overlap as before.
- **Cost.** Tables with large deletes open one after another, so the first call for the last of them can get 503 while the node starts.
- **Tests.** `opening_of_many_tables_reads_large_deletes_one_at_a_time` and `stalled_opening_or_listing_delays_that_of_another_large_table_only_for_seconds` in `vlake-catalog`.
