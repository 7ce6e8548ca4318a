# Without a replacement, a stale catalog replica restores abandoned Iceberg commits that no sync has seen (open)

**Found by** a review of the [source binding](../../source-binding.md), and reproduced by an independent tester (a model).

**Symptom.** The table has metadata file A. The source commits B, and is registered again from A before any sync has seen B. A stale replica then names B, and the table gets its
rows. The current file is refused as stale, with the command that repairs the table. That happened even after `--replace-source` with A.

**Cause.** B descends from A, and is exactly what a current catalog answers before the restore. Registering a table writes no file.

**Fix.** A replacement with a file of the same table lists the metadata directory. It abandons each file of that table that has the named file in its log or a higher
sequence number. It reads those of the 256 newest files that are not in the named file's log.

**Cost.** One listing and those reads for each such replacement, which were not timed. A commit that the source makes between the catalog's answer and the listing is abandoned too. The next sync is then
refused and names the command. That was first the reason to reject this fix, but a refusal is better than the rows of an abandoned branch.

**Why the rest cannot be ended.** Without a replacement, these two histories give the node the same files and the same requests:

| Step | A restore, and a stale replica | A replica that lags |
| --- | --- | --- |
| 1 | A sync names A | A sync names A |
| 2 | The source commits B, and is registered again from A | The source commits B |
| 3 | A current replica names A | A lagging replica names A |
| 4 | A stale replica names B, which must be refused | A current replica names B, which must be synced |

The second history needs no replica: a writer stores B before its catalog names it, and a follower can ask in between. Step 3 can also be missing, and then B is any
plain commit. So a node that refuses B refuses every follower. Asking the catalog from the node does not help, because the same replica can answer.
`test_commit_is_synced_after_a_response_that_lacked_it` has the second history.

A later response from the other branch proves a fork, so a review proposed to record it and to refuse reads until the source is replaced. That was not built, because the fork does not tell which branch is current:

| Step | The table has the abandoned rows | The table is right |
| --- | --- | --- |
| 1 | The source commits B, is registered again from A, and commits C | The source commits C, is registered again from A, and commits B |
| 2 | A stale replica names B, which is synced | A current replica names B, which is synced |
| 3 | A current replica names C | A stale replica names C |

The files differ only in their writers' timestamps. In the second history one stale response would stop all searches of a correct table.

**Tests.** `test_stale_response_does_not_restore_commits_that_no_sync_has_seen` in `python/tests/test_source_binding.py`.
`test_stale_response_does_not_restore_unseen_commits_without_a_replacement` is an expected failure.
