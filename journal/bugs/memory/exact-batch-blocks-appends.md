# A large exact batch blocks appends, or exceeds its budget (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** On a node of 256 MiB, an append of 25 MB to another table waited 9 to 30 s for an exact batch of 100,000 results.
Without that wait, such a batch allocated 25.6 MB beyond its reservations there. At 2 GiB it was 8.4 to 8.9 MB, which failed the test of allocations in one run of eight.

**Cause.** The batch needs up to 35 MB for its whole scan, and the budget of exact searches was 1.2 MiB on the smallest node and 23 MiB at 4 GiB.

**Fix,** in part. From 2 GiB on, that budget holds the largest batch. It takes up to 15 MiB from the query engine and the indexer. On a smaller node, one such batch at a time still exceeds it.

| Option for a small node | Outcome |
| --- | --- |
| Take the excess from the budget of decoding | Built and undone: it is the wait above |
| A budget of 34 MiB | Not built. At 256 MiB that is over a third of the query engine's and the indexer's memory |
| Run the batch in parts | Not built. It repeats the scan up to 12 times at 256 MiB, and the finished parts still need their memory |
| Reserve the excess after the scan | Not built. The scan holds the neighbors, and with `group_by` or `max_distance` further scans follow |
| Refuse it | That refuses plain use |

**Tests.** `each_operation_allocates_at_most_its_reservations_and_a_constant` at 2 GiB. `exact_batch_on_a_small_node_allocates_at_most_its_reservations_and_a_constant` is an expected failure.
