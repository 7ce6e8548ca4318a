# A deferred append of 081f52b returned a later snapshot when it was repeated after the upgrade

**Found by** an independent tester of upgrades (a model).

**Symptom.** 081f52b answered a keyed append with `defer=true` with snapshot 13. After a flush and the upgrade, its repeat got 16. It committed nothing, and that snapshot has the rows.

**Cause.** Only format version 3 began to [record in the key index](../commits/repeated-key-returns-snapshot-without-its-rows.md) that a write was deferred. A first reading concluded that 081f52b recorded it nowhere. That was wrong:
its log entry has `limits.is_acknowledged`, and log entries are never deleted.

**Fix.** Without a record, a deferred call reads the entry of its commit, and takes the flag from an entry of an earlier version. It finds the command by its row count, and does not read side objects.

**Cost.** At most one read, for a call with `defer=true` whose write has no record and is not the latest commit.

**Test.** `test_deferred_append_of_format_2_repeats_with_its_first_snapshot` in `python/tests/test_key_upgrade.py`, on a store that 081f52b wrote.
