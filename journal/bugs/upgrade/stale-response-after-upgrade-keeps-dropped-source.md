# A stale response after an upgrade kept a table on the dropped source

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** 081f52b synced A and then its successor B. The first response after the upgrade was a stale one for A. It was applied, and B was refused until
its next commit. f488cb4 and 081f52b recover with the next response.

**Cause.** A fingerprint of format version 2 has no history, so a response for another table is not checked. B was then recorded as replaced.

**Fix.** A source without a history is not recorded as replaced. If A and B have one directory, the next current response restores B.

**Still open.** A's rows are returned until then. If the directories differ, B stays refused until it has a commit or its file is synced by name: the responses
equal those of a staged A that got B's name, followed by a stale one for B. One current response after the upgrade prevents both
only if B's commit is later than A's last one. [Otherwise A is applied and stays](stale-response-after-upgrade-and-current-response-keeps-dropped-source.md).

**Tests.** `current_response_undoes_a_stale_one_after_an_upgrade_from_format_2` in `vlake-sync`.
`current_response_undoes_a_stale_one_of_another_directory_after_an_upgrade` is an expected failure.
