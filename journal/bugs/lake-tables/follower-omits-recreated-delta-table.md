# A follower reported nothing when a Delta table was created again

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** If the new table had the old one's version number, `follow` yielded nothing, and `--follow` printed nothing. The rows were right.

**Cause.** Both compared only the location and the version.

**Fix.** They also report each sync that has changed the table.

**Cost.** None.

**Limit.** If another follower applies that change, or the response is lost, this one does not report it.

**Tests.** `python/tests/test_follow.py`.
