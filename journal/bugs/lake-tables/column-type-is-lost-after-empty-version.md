# A column had no type after a sync of an empty source

**Found by** an independent tester of the fixes of sync (a model).

**Symptom.** A source was created again with a wider decimal column, and synced before and after its first append. Python returned `'1.50'`.

**Cause.** A sync [replaced the recorded types](column-type-is-lost-after-rewrite.md) only if it removed a file.

**Fix.** It also replaces them if the table has no file. That left out [attributes](../filters/partition-attribute-keeps-wrong-type-after-empty-version.md).

**Test.** `test_column_gets_its_new_type_after_an_empty_version` in `python/tests/test_sync_iceberg.py`.
