# An old `v1.metadata.json` hid the version hint of an Iceberg table

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A sync of the table's directory kept a deleted row, although `version-hint.text` named a newer file. The tester built that layout itself.

**Cause.** The hint was read only in a directory without a `vN.metadata.json`.

**Fix.** A hint that names a file of another form decides. A numeric one may lag, so the highest `vN` still supersedes it.

**Cost.** Two more requests to the store for each sync of a directory that has a hint.

**Test.** `test_hint_of_a_catalog_supersedes_a_numbered_metadata_file` in `python/tests/test_sync_iceberg.py`.
