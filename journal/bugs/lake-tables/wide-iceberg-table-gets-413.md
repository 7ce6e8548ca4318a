# 1,000 files of a wide Iceberg table got 413

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A table of 300 columns with statistics for two needed 121 MB for one manifest.

**Cause.** The `iceberg` crate holds all entries of a manifest with their statistics, so memory was reserved for every column of every entry.

**Fix.** The sync reads the Avro records itself, one at a time, and reserves one decompressed block. It parses neither the bounds nor the header
fields `schema` and `partition-spec`, on which the crate also failed, as for the manifests of DuckDB 1.4.4.

**Cost.** The fields of a manifest are named in our own code.

**Tests.** `test_memory_of_a_manifest_does_not_grow_with_columns_without_statistics` in `python/tests/test_sync_iceberg.py`.
