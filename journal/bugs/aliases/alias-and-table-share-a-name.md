# Concurrent calls left an alias of a dropped table, or one that a table hid

**Found by** an independent tester (a model).

**Symptom.** `set-alias` beside `create-table` of that name, or beside `drop-table` of its target, both succeeded in 39 or 40 of 40 rounds. Nodes then disagreed on the name, and a search missed an acknowledged append.

**Cause.** Each call checked one log, and committed to the other without a condition.

**Fix.** A creation or a drop [reserves its name](../../table-names.md) in the log of aliases. That entry has the rejected options and the costs.

**Test.** `paused_creation_and_paused_drop_are_ordered_against_a_new_alias`, `paused_alias_change_is_ordered_against_a_creation_and_a_drop`, `reservation_of_a_dead_node_blocks_nothing` and `random_calls_on_a_faulty_store_keep_the_rules_of_aliases`.
