# An upgrade counted as the first sync of an Iceberg source

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** 081f52b synced A, and B was staged afterwards. After an upgrade and another sync of A, B got A's name and was refused.

**Regression** of [the rule for other tables](../lake-tables/stale-catalog-replica-returns-dropped-table.md).

**Cause.** A fingerprint of format version 2 has no history, so the next sync of the same table recorded the current time as that of its first sync.

**Fix.** That time stays unknown, as for a source of f488cb4. The time of the file that the upgrade syncs counts.

**Cost.** For such a source, a stale response is applied if it names a dropped predecessor with a later commit than that file, and
[the table stays on it](stale-response-after-upgrade-and-current-response-keeps-dropped-source.md). B is still refused if A's
last commit before the upgrade is later than B's. The responses of these two cases are equal.

**Test.** `table_that_was_staged_before_an_upgrade_from_format_2_is_followed` in `vlake-sync`.
