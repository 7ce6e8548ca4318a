# A standalone node ignores the cluster's limit on tables (open)

**Found by** an independent tester (a model).

**Symptom.** A standalone node of 1 GiB, as Python's `connect` starts one for a path, created 600 further tables on a store whose cluster had a node of 128 MiB at its limit.

**Cause.** The limit is the least of the node's view, in which a standalone node is alone.

**Attempt.** The standalone node now [counts all tables of the store](starting-node-ignores-table-limit.md), and the plan was to take the limit from the heartbeats, which it can list. But they hold no limit:
members learn it from calls to each other, which a standalone node cannot make, and the size of a heartbeat identifies its release. A fix needs a new object for each member, and a read of those before a creation. That was not built.

**Test.** `test_standalone_node_applies_the_limit_of_the_cluster` is a strict expected failure.
