# An Iceberg table with tens of thousands of snapshots got 413

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A node with 1 GiB refuses a table of one data file whose metadata file has 18 MB.

**Cause.** The library parses all snapshots, for which a sync reserves eight times the size of the file.

**Fix.** The library gets only the current snapshot and the synced one, and neither the snapshot log, the references nor the statistics. The file's text
is held only until they are extracted.

**Cost.** A damaged entry of those parts no longer fails a sync. The text must still fit into half of the memory for writes.

**Test.** `test_metadata_file_may_have_any_number_of_snapshots` in `python/tests/test_sync_iceberg.py`.
