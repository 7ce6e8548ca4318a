# A deferred append of 081f52b returns a later snapshot when it is repeated after the upgrade (open)

**Found by** an independent tester of upgrades (a model), and repeated once.

**Symptom.** 081f52b answered a keyed append with `defer=true` with snapshot 13. After a flush and the upgrade, its repeat got 16. It commits nothing, and
that snapshot has the rows.

**Cause** (from reading). 081f52b did not [record that a write was deferred](../commits/repeated-key-returns-snapshot-without-its-rows.md), so the repeat returns the
snapshot that made the rows visible.

**Not fixed**, and no fix was tried. It ends with the key, 24 hours after the write.

**Test.** `test_deferred_append_of_format_2_repeats_with_its_first_snapshot` in `python/tests/test_key_upgrade.py`, an expected failure on a store that
081f52b wrote. It passes with the binary of 081f52b.
