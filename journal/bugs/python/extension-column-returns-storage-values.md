# A column of an Arrow extension type came back as its storage

**Found by** an independent tester of the clients and connectors (a model), as a lead.

**Symptom.** Python returns a pandas `Period` as its ordinal, such as 652 for 2024-05, and an `arrow.bool8` as an int8. `docs/python.md` promises the Arrow type of the files' column.

**Cause.** The Parquet type of both is an integer, and `column_types` describes no extension type.

**Fix.** `column_types` [describes the extension](../../parquet-metadata.md#extension-types), and Python restores it.

**Not a bug.** A map with a duplicate key comes back with that key's last value, as the Parquet format defines it.

**Tests.** In `python/tests/test_values.py`, `test_value_of_an_extension_type_is_returned_unchanged_or_refused` and
`test_duplicate_key_of_a_map_has_its_last_value`. `python/tests/test_parquet_metadata.py` has more types.
