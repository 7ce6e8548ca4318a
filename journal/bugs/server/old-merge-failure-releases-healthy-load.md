# One old failure made a later load visible without an index

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** A merge failed on lost deltas, and a rebuild repaired the table. A later `flush` gave up after 30 s, and left all its rows uncovered.
- **Cause.** Only a later success of the same kind cleared a failure, and no merge was due any more. The delta loop had the same gap.
- **Fix.** A loop without work clears its failure. A failure of the id index no longer counts, because no write waits for it.
- **Test.** `failed_merge_does_not_count_as_a_stall_after_a_rebuild_has_replaced_its_inputs`.
