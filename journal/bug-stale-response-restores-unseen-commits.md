# Open: a stale catalog replica restores abandoned Iceberg commits that no sync has seen

**Found by** a review of the [source binding](source-binding.md), and reproduced by an independent tester (a model).

**Symptom.** The table has metadata file A. The source commits B, and is registered again from A before any sync has seen B. A stale replica then names B, and the table gets its
rows. The current file is refused as stale, with the command that repairs the table. The same happens if the table has a later file of the restored source
that adds no snapshot, or if the abandoned branch has a higher sequence number and has expired the snapshot that tells the two branches apart.

**Cause.** B descends from A, and is exactly what a current catalog answers before the restore. Registering a table writes no file.

**Options.** A replacement could abandon every descendant that it finds in the metadata directory. It would also abandon the commits that the restored source makes meanwhile, and
it does not help if nobody runs a replacement. Syncing from the primary during a restore avoids the case.

**Test.** `test_stale_response_does_not_restore_commits_that_no_sync_has_seen` in `python/tests/test_source_binding.py` is an expected failure.
