# An update changed a column's type, also for other rows

**Found by** an independent tester (a model).

**Symptom.** After an update of one row, Python returned strings for all timestamps of a Spark file (INT96), of a `date64` column, or of a column in which a JSON row had null. A duration became a plain integer if the row's
file had no Arrow schema. In an ENUM column, "DE" was decoded as one byte and returned as "de".

**Cause.** The new value took the Parquet library's type for the row's file first. That differs from the type that vlake reads for INT96, `date64` and enums, and a JSON append stores nulls as strings.
The copy got an Arrow schema only if its source had one.

**Fix.** The table's type comes first. The file's own field is used only if writing it gives the same description again, and the table's summary has that description. A copy always has an Arrow schema.
A value that has no common type with a typed column is refused before any row is read. See [column-types.md](../../column-types.md).

**Tests.** `test_all_writes_and_reads_agree` (writers `int96` and `duckdb`), `test_update_of_a_json_null_does_not_take_its_type`, `test_update_keeps_the_text_of_an_enum_column`, `test_update_of_a_date64_column_keeps_dates` and
`test_new_column_has_its_type_in_a_file_without_an_arrow_schema` in `python/tests/test_value_round_trips.py`.

**Cost.** The values of typed columns and attributes are parsed once more, for the check. A column that an earlier release has left with several types stays so.
