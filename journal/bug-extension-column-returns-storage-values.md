# A column of an Arrow extension type comes back as its storage (open)

**Found by** an independent tester of the clients and connectors (a model), as a lead.

**Symptom.** Python returns a pandas `Period` as its ordinal, such as 652 for 2024-05, and an `arrow.bool8` as an int8. `docs/python.md` promises the Arrow type of the files' column.

**Cause.** The Parquet type of both is an integer, and `column_types` describes no extension type.

**Why it is open.** No fix was tried. The integers are right, so a refusal would stop programs that convert them or never read them, and would not cover registered
files. A fix needs a new kind of entry in `column_types`. Convert such a column before the write, or the result after the read, as with `pandas.PeriodIndex.from_ordinals`.

**Not a bug.** A map with a duplicate key comes back with that key's last value, as the Parquet format defines it.

**Tests.** In `python/tests/test_values.py`, `test_value_of_an_extension_type_is_returned_unchanged_or_refused` is an expected failure, and
`test_duplicate_key_of_a_map_has_its_last_value` passes.
