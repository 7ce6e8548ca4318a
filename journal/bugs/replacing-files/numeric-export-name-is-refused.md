# An export with a numeric name was refused as an Iceberg file

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** `ingest` refused `10115-2024-02.parquet`, which DuckDB had written with field ids.

**Cause.** [The check of names](../lake-tables/add-files-registers-iceberg-data-path.md) looked only at the first two numbers.

**Fix.** The name must also have a letter, as the id of an Iceberg writer's operation does.

**Cost.** Fewer than one in a million UUIDs have none, and such a file is recognized only by its directory.

**Superseded.** [No name counts any more](../../file-identity.md). Such a file needs `--allow-field-ids`.

**Test.** `test_export_of_duckdb_needs_a_flag_only_with_field_ids` in `python/tests/test_removal.py`.
