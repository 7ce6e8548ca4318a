# Own `file`, `row` and `columns` look like those of a result (open)

**Found by** an independent tester (a model), as an unreleased regression of the [recognition of results](written-export-overwrites-columns.md).

**Symptom.** A JSON append or update with `"file": "sales.csv"`, `"row": 17` and an object `columns` got 400.

**Cause.** The node took any path for that of a data file, in order to recognize the exports of Hive's files, which have no extension.

**Fix.** The name must have no extension, or one of `parquet`, `parq`, `pq` and `pqt`.

**What remains.** The export of a registered Parquet file with another extension is stored with its position, as in earlier releases, so its upsert clears the other columns.
Own rows with exactly those fields and a name without an extension are still refused.

**Failed attempt.** Refusing every path, which caused this regression. The two inputs can be equal byte for byte. A lookup of the path would not settle it, because an export may come from another table or store.

**Tests.** `python/tests/test_result_like_rows.py`. `test_export_of_a_file_with_another_extension_clears_no_column` is the expected failure.
