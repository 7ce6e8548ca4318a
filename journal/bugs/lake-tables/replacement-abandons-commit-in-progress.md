# `--replace-source` abandons a commit that is in progress (open)

**Found by** an independent tester (a model).

**Symptom.** A writer had written its metadata file, and the catalog accepted it after the replacement had ended. Every later sync got `stale_metadata`, and a follower kept the old rows.

**Cause.** A replacement abandons each later metadata file in the directory, with all its descendants. The [second request to the catalog](replacement-abandons-live-commits.md) still got the old file.

**Fixed in part.** A commit in progress is a child of the catalog's file, has no child of its own, and was never synced. The binding records such commits in `unconfirmed_commit_ids`, and their descendants are accepted.
A catalog can name a child only if that commit was its current one after the replacement. So the table catches up with the writer's next commit.

**Still open.** That commit itself is refused until then, or until another replacement. The node gets the same requests and files as when a stale replica names a commit that was rolled back, which it must refuse.

**Rejected.**

- Accepting every descendant that is newer than the replacement. A table that was synced to a commit and then moved back on purpose would leave that version at the next append.
- Waiting in the client while the newest file is young. It needs a clock, and a paused writer outlasts any wait.

**Cost.** One field of format version 5, and no read.

**Tests.** `test_child_of_a_commit_that_was_in_progress_at_a_replacement_is_synced`, and the expected failure `test_commit_that_was_in_progress_at_a_replacement_is_synced`, in `python/tests/test_source_binding.py`.
