# Deletes by filter took every node above its memory limit

- **Found by** an independent tester (a model).
- **Symptom.** On 32M rows, one delete by filter of 6% and then 70 small ones took an index node and an ingest node of 256 MiB to 339 to 349 MiB. Those nodes only followed the log. Updates by id did the same.
- **Cause.** `Removals::add_rows` copied the whole bitmap of each file that a commit touched. A node keeps its last 64 snapshots, and its bounds on them measured only tombstones.
- **Fix.** Snapshots [share the bitmaps as layers](../../deleted-positions.md). The bounds on recent snapshots, replayed snapshots and views count them, and the query engine and the indexer leave them their memory.
  They have a limit, like tombstones. The same workload now peaks at 86 MiB, from 78 before the 70 deletes (a dev build).
- **Cost.** A lookup can read up to five bitmaps in place of one. At the limit, updates and deletes by filter get 429 until a fold has applied the positions.
- **Tests.** `deleted_positions.rs` in the tests of `vlake-catalog`, `deleted_positions_above_their_limit_refuse_row_changes_until_a_fold_retires_them` in `vlake-node`,
  and `test_deletes_by_filter_keep_other_nodes_within_the_memory_limit`.
