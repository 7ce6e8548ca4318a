# An abandoned sync undoes a later sync that changed nothing

**Status.** Closed by [binding a table to its source](../../source-binding.md), which replaces the mechanism and the tests that are described below.

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** A table follows RIGHT. `vlake sync --delta WRONG` is stopped with Ctrl-C, and `vlake sync --delta RIGHT` on another node reports that nothing
changed. The table then gets WRONG's rows. A delayed request for an older Iceberg metadata file does the same on one node. So it is with 081f52b.

**Cause.** Only a commit [supersedes an attempt](late-sync-by-file-returns-deleted-row.md), and the later sync commits nothing.

**Why it is open.** The later sync would have to write a fence that the earlier commit checks. As a commit, that breaks the promise that a repeated sync commits
nothing. Cancelling on a disconnect breaks the promise that a sync goes on, and does not stop a delayed request. No fix was implemented.

**Remedy.** Sync again. Or run `vlake sync --detach` before the later sync, which ends every earlier one.

**Test.** `test_late_attempt_does_not_undo_a_later_sync_that_changed_nothing` in `python/tests/test_superseded_syncs.py` is an expected failure.
