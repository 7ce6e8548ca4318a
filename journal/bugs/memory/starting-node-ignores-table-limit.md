# A starting node accepted creations beyond the limit on tables

**Found by** an independent tester (a model).

**Symptom.** On a store at its limit, a node of 128 MiB that had just started accepted 50 of 600 creations.

**Cause.** The check counted only the tables whose head the node had read.

**Fix.** A node's first creation lists the names in the store, beside the requests that it sends anyway. Those names and the open tables are an upper bound. Only if that reaches the limit does the creation read the missing heads,
because a name can be that of a dropped table or of a foreign directory.

**Rejected.** A wait for all heads before the first creation: on a store with thousands of tables and room for more, plain creations would get 503.

**Cost.** One listing of the store's root for each process, which the creation awaits for at most a second. After that timeout, or an error, it counts only the open tables.

**Test.** `test_starting_node_applies_the_limit_on_tables`. A standalone node [applies only its own limit](standalone-node-ignores-table-limit-of-cluster.md).
