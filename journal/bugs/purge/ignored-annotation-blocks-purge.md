# A file with an ignored annotation made every purge of its table fail

**Found by** an independent tester (a model). It came with the change that ignores a Parquet annotation that does not fit its physical type.

**Symptom.** An append took a file with `DATE` on an `INT64` column. After a delete, each purge failed with "a page cannot be decoded", and the value stayed. `vlake ingest` refused the file with the same message.

**Cause.** `ParquetSplitter` gave the file to the library's file reader, which decoded the footer again, without the corrected schema.

**Fix.** The splitter opens its page readers from the metadata of `decode_footer`.

**Cost.** None. The footer is decoded once instead of twice.

**Test.** `test_file_with_an_ignored_annotation_is_purged` in `python/tests/test_parquet_metadata.py`.
