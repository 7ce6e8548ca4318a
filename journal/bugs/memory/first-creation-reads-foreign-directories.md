# A node's first creations get 503 beside thousands of foreign directories (open)

**Found by** an independent tester (a model). It came with the [count of the store's tables](starting-node-ignores-table-limit.md).

**Symptom.** The store's root had 3,000 directories that were no tables. The first two or three creations on a node of 256 MiB got 503 after 4 to 17 s. Before that change they took 1.3 s.

**Cause.** The names exceed the limit on tables, so the creation reads a head for each to tell whether it is a table.

**Why the change stays.** Each call leaves fewer names, so a repeat succeeds. Without it a node accepts tables for which the cluster has no memory, and those stay.

**Rejected.** One timeout for all reads. The limit would then hold only on a fast store.

**Test.** None.
