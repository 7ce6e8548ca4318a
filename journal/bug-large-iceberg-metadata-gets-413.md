# An Iceberg table with tens of thousands of snapshots gets 413 (open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A node with 1 GiB refuses a table of one data file whose metadata file has 18 MB.

**Cause.** The library parses all snapshots, for which a sync reserves eight times the size of the file.

**Not fixed**, and no fix was tried. Expire snapshots, or give the node more memory.

**Test.** `test_metadata_file_may_have_any_number_of_snapshots` in `python/tests/test_sync_iceberg.py` is an expected failure.
