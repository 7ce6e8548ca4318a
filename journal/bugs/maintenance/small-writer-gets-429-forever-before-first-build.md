# A writer with less memory than the index node waited for a build that never began

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** On a new table, a node of 256 MiB beside an index node of 3 GiB accepted three appends, and refused all later ones on an idle cluster.
- **Cause.** The writer waited once the uncovered rows exceeded its own scan budget, and the leader began the first build at its own, larger one.
- **Fix.** Without a generation, a writer waits only while a build is registered. Otherwise its write commits or becomes pending, and a pending write begins
  the build on any node. `has_bulk_backlog`, which both sides also evaluate, no longer depends on a node's memory. A write gets 429 only while
  `is_delta_due` holds, and the leader's loop runs on the same function.
- **Test.** `writer_with_a_smaller_scan_budget_than_the_index_nodes_is_not_refused`. A third of the simulator's runs with a small scan budget now have larger index machines.
