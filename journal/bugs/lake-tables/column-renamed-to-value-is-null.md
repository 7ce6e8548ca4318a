# An Iceberg column that was renamed to `value` was null in older files

**Found by** an independent tester of the Delta and Iceberg connectors (a model).

**Symptom.** The renaming was neither refused nor applied.

**Cause.** The names `key`, `value` and `element` were exempt from the check everywhere, and not only inside lists and maps.

**Fix.** The check walks the Parquet schema and the Iceberg type together. The levels of lists and maps match by position, so no name is exempt, and
the renaming is refused as documented.

**Cost.** None.

**Tests.** `test_unsupported_change_is_refused_until_the_files_are_rewritten` in `python/tests/test_sync_iceberg.py`.
