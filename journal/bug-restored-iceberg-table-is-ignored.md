# A restored Iceberg table was ignored

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** After `register_table` with an earlier metadata file, each sync through the catalog reported that nothing had changed.

**Cause.** Every lower sequence number counted as a late answer.

**Fix.** No content of a metadata file can tell a restore from [a late answer](bug-late-catalog-answer-returns-deleted-row.md). Clients now show that
their answer is recent by `seen_snapshot`, and the node applies it whatever its age.

**Cost.** One status request before the first sync of a client. A catalog that keeps answering with an old file is believed. An older test modelled a
late answer in that way, and now delays one answer.

**Tests.** `test_table_that_is_registered_again_from_an_earlier_file_is_followed` in `python/tests/test_sync_iceberg.py`.
