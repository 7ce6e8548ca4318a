# Open without a replacement: a stale catalog replica restores abandoned Iceberg commits that no sync has seen

**Found by** a review of the [source binding](../../source-binding.md), and reproduced by an independent tester (a model).

**Symptom.** The table has metadata file A. The source commits B, and is registered again from A before any sync has seen B. A stale replica then names B, and the table gets its
rows. The current file is refused as stale, with the command that repairs the table. That happened even after `--replace-source` with A.

**Cause.** B descends from A, and is exactly what a current catalog answers before the restore. Registering a table writes no file.

**Fix.** A replacement with a file of the same table lists the metadata directory. It abandons each file of that table that has the named file in its log or a higher
sequence number. It reads those of the 256 newest files that are not in the named file's log.

**Cost.** One listing and those reads for each such replacement, which were not timed. A commit that the source makes between the catalog's answer and the listing is abandoned too. The next sync is then
refused and names the command. That was first the reason to reject this fix, but a refusal is better than the rows of an abandoned branch.

**Why the rest is open.** If nobody replaces the source after the restore, the files and the requests equal those of a sync of B that was delayed until after the restore, and those of a
source that was never restored. Only the operator knows. Refusing B would refuse every plain sync.

**Tests.** `test_stale_response_does_not_restore_commits_that_no_sync_has_seen` in `python/tests/test_source_binding.py`.
`test_stale_response_does_not_restore_unseen_commits_without_a_replacement` is an expected failure.
