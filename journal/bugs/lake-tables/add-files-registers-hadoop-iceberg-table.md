# `add-files` registered the deleted rows of an Iceberg table

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The data directory of a table with 50 commits, written through Hadoop, was accepted.

**Cause.** Only the first 100 names of `metadata` were read, and those were checksum files.

**Fix.** A directory with more names is also listed from `snap-` on, which reaches the manifest lists and `vN.metadata.json`.

**Cost.** One more listing for a large directory named `metadata`.

**Tests.** `iceberg_table_is_recognized_behind_its_checksum_files` in `vlake-table`.
