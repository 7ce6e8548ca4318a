# Updates and Arrow scans lost the types of columns

**Found by** an independent tester (a model), before the release. All three are fixed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Python's `update` stored a date, a timestamp, a decimal, bytes or infinity as a string if the column was new. It also dropped the nanoseconds of a duration. | The request is JSON, and only an existing column gave a type. | The request has `column_types`, which Python derives as `append` does. |
| A scan returned JSON text for a column with `1` in one append and `1.5` in another, so DuckDB could not sum it. | The catalog has no type for files that disagree. | The scan takes `int64`, `float64` or a list of strings if the catalog's summary shows that it holds all values. |
| An Arrow stream gave a monthly period of a later page the daily frequency of its first page. | Later pages were checked only against the storage type. | A page with another extension ends the stream with an error. |

An Arrow body for updates would also keep the types, but it cannot say that a row leaves a column unchanged.

**Tests.** `test_new_columns_get_the_types_of_an_append`, `test_scan_finds_one_type_for_json_appends` and `test_arrow_stream_never_gives_a_value_the_extension_of_another_file`.
