# Appends by ClickHouse to a table of format version 1 got `stale_metadata`

**Found by** an independent tester (a model).

**Symptom.** After a sync of the empty table, each append was refused.

**Cause.** Format version 1 has no sequence numbers, so only the `metadata-log` ordered the files. ClickHouse's log names each file itself in place of its parent.

**Fix.** Creating `vN.metadata.json` is the commit of a table without a catalog. So a higher number in the same directory is a successor, if the synced file is unchanged and no commit is abandoned.
A restored table writes those names again, which changes the synced file, so it is still refused.

**Cost.** One more read of a metadata file, only where the sync would have been refused.

**Test.** `test_numbered_files_are_ordered_without_a_metadata_log` in `python/tests/test_source_binding.py`.
