# A dry run waited 30 s, and then committed

**Found by** an independent tester (a model).

**Symptom.** Without an index node, the dry run of a delete whose filter matched a deferred row took 30 s, and left a snapshot in which the deferred rows were visible. A real change also waited 30 s.

**Cause.** Both waited as `flush` does, which releases the writes after indexing has stalled for 30 s.

**Fix.** A dry run stops waiting at the first failed check of progress, and releases nothing. A real change releases at that check if its node knows no index node.

**Test.** `without_an_index_node_a_dry_run_commits_nothing_and_a_delete_does_not_wait`.

**Cost.** While indexing stalls, a dry run counts only the rows that are visible in its `filter_snapshot`, and the change can select more.
