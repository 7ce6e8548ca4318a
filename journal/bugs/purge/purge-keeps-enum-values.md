# A purge kept the values of an enum in a file's schema

**Found by** an independent review of the documents (a model). `docs/guarantees.md` had gained an exception for it. `docs/erasure.md` of 081f52b lists it too.

**Symptom.** A Parquet file of Polars with an `Enum` column is appended, and the only row with one of its values is deleted and purged. The file's copy still has that value.

**Cause.** Polars lists an enum's values in the Arrow schema, and the copy keeps the file's key-value metadata.

**Fix.** Stored files keep only [an allowlist of metadata](../../parquet-metadata.md).

**Test.** `test_purge_erases_an_enum_value_from_the_schema` in `python/tests/test_removal.py`, and `python/tests/test_parquet_metadata.py`.
