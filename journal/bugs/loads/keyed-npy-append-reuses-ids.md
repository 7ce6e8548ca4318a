# A keyed `.npy` append with one more file reused the ids of other rows

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `ingest` ran again with its key and a second `.npy` file, after another writer had appended id 2. That id then had two rows. The node or the
command of the first run was of 081f52b.

**Cause.** A used key waives the check of default ids, although that run had not bound it to the whole input. The
[fix for upserts](../upgrade/keyed-npy-upsert-overwrites-row-on-old-node.md) left appends out.

**Fix.** It covers appends too.

**Cost.** One more upload of the first batch. The repeat of such a load needs `--first-id 0`, as with the command of 081f52b. The error names that flag.

**Test.** `test_append_of_more_matrices_reuses_no_id_if_its_key_has_no_load_hash` in `python/tests/test_commands.py`.

**Open.** The unchanged repeat is refused too. `test_keyed_matrix_whose_key_has_no_load_hash_can_be_repeated` is an expected failure.

**Superseded.** [Loads in the log](../../loads.md) have replaced this fix, and the tests of its mechanism.
