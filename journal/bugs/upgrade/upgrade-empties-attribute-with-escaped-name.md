# After the upgrade, filters on an escaped Iceberg attribute matched nothing

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** 081f52b exposed `content-type` only as `content_x2Dtype`. After the upgrade and a sync, a filter on that attribute returned no row.

**Cause.** The upgrade registers all files again under the source's names, so no file had the attribute's column.

**Fix.** A renamed top-level column keeps its stored name as an alias, for the id, the vector, attributes and `columns`. Keeping the stored name only
for the table's settings would have left other columns null, and would have made a file's names depend on when it was synced.

**Cost.** The table's set of columns has both names. A read of both in one request is refused unless both are attributes, because a leaf is decoded once.
Nested fields have only the source's names.

**Tests.** `test_table_may_use_the_stored_names_that_format_version_2_exposed` in `python/tests/test_sync_iceberg.py`.
