# An empty `key_metadata` counted as encryption

**Found by** an independent tester (a model).

**Symptom.** A table that iceberg-rust had written was refused as encrypted.

**Cause.** That writer stored zero bytes in place of null.

**Fix.** Zero bytes count as absent.

**Cost.** None.

**Tests.** `test_empty_key_metadata_is_no_encryption`.
