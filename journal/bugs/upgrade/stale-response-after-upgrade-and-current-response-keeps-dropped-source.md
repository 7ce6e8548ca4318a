# A stale response keeps an upgraded table on the dropped source, even after a current one

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the second fixes of sync (a model).

**Symptom.** Under 081f52b, B is staged, A gets one more commit, and B gets A's name and is synced. After the upgrade, B is synced from a current response.
One stale response for A is applied, and B is then refused. 081f52b recovers with the next response.

**Regression** of [leaving the time of the first sync unknown](staged-source-is-refused-after-upgrade.md).

**Cause.** `first_synced_at_ms` is 0, so A only needs a later commit than B's. The sync of A records the current time, and B has no commit after it.

**Why it is open.** The responses equal those of a staged A that gets B's name after the upgrade, followed by a stale one for B. Letting B return would apply
a stale response after the first replacement of every upgraded source. Limiting that to commits before the upgrade needs another stored time. No fix was implemented.
The earlier bug is worse, so its fix stays: it also kept a table on a dropped source, and needed no stale replica.

**Remedy.** Commit to B, or sync its metadata file by name.

**Test.** `stale_response_after_an_upgrade_and_a_current_one_does_not_keep_the_dropped_source` in `vlake-sync` is an expected failure.
