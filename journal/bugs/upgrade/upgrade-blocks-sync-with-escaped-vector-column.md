# After the upgrade, a table with an escaped vector or id column could not be synced

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** A table with the vector column `text_x2Dembedding` got `column "text_x2Dembedding" is missing`, and kept the rows that its source had deleted.

**Cause.** Files were read only under the source's names, and the setting cannot be changed.

**Fix.** The stored name is [an alias](upgrade-empties-attribute-with-escaped-name.md), at the cost that is listed there.

**Tests.** `test_table_may_use_the_stored_names_that_format_version_2_exposed` in `python/tests/test_sync_iceberg.py`.
