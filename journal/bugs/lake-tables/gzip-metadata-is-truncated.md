# Valid compressed Iceberg metadata was refused as truncated

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** A file that compresses by more than 64 to 1 gave "EOF while parsing". A snapshot without `operation` was refused without its cause.

**Cause.** The decompressed stream was cut at 64 times the size of the file, and the library requires that field.

**Fix.** Memory is reserved as the file is decompressed. If the library refuses the metadata, it is parsed again without the summaries, which a sync
does not read.

**Cost.** None.

**Tests.** `test_metadata_may_compress_well_and_lack_the_operation_of_a_snapshot` in `python/tests/test_sync_iceberg.py`.
