# A keyed `.npy` upsert with one more file overwrote a row on a node of 081f52b

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `ingest --upsert` ran again with its key and a second `.npy` file. The default ids of that file replaced another writer's row.

**Regression** of the fix that lets such an upsert be repeated.

**Cause.** A used key waives the check of default ids, because `Vlake-Load-Hash` binds it to the whole input. That node ignores the header.

**Fix.** The command first repeats its first batch with another hash, which commits nothing. If the node accepts that, the check applies.

**Cost.** One more upload of that batch. On such a node, a repeat needs `--first-id 0`, as with its own command.

**Test.** `test_keyed_upsert_of_more_matrices_is_refused_if_the_node_ignores_the_load_hash` in `python/tests/test_commands.py`.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
