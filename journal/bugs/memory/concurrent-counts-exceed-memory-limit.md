# Concurrent counts exceeded the memory limit

- **Found by** an independent tester (a model).
- **Symptom.** On 8M rows, 7% of them deleted by filter, 400 concurrent counts took a node of 512 MiB to about 990 MiB, and none got 429. Without the delete, the peak was 317 MiB.
- **Cause.** Each selection copied the deletion vectors of 256 files, and had 32 pieces in flight. Nothing limited the selections. Each exact search copied the vectors of 16,384 files, and each audit those of 1,024.
- **Fix.** These readers use the snapshot's deleted positions in place, and [share one copy](../../deleted-positions.md#readers) of the stored vectors. A node runs one count or scan for each 2 MiB of its limit, and a further one
  waits for a second and then gets 429. All selections share as many permits for pieces. Each also has one of its own, so stalled counts stop no other one.
- **Cost.** Beside many other selections, a count reads fewer pieces at once.
- **Tests.** `counts_are_limited_and_a_stalled_one_blocks_no_count_of_another_table` in `vlake-node`, `readers_share_stored_deletion_vectors_until_a_fold_changes_them` in `vlake-catalog`,
  and `test_concurrent_counts_stay_within_the_memory_limit`. That test waited for all answers, which the expected failure never reached. The 64 admitted counts of 32M rows need over 6 minutes of CPU time in a dev build,
  and missed its timeout of 600 s on a busy machine. It now watches the same workload until the node has used 15 s of CPU time.
