# An Arrow scan took its types from its first page, and lost NaN

**Found by** several independent testers (models).

**Symptom.** A scan failed midway at the first timestamp with nanoseconds, at an integer above 2^63, or where only some files had a tensor type. NaN became null, and one extreme timestamp turned its column into JSON text.
A page of 10,000 null tensors took 1,044 MiB under a limit of 512 MiB.

**Cause.** The catalog knew only that the files disagree, so the encoder guessed from the first page. The values passed through the JSON of a response, which has no NaN, and through Arrow's parser, which has only years of
four digits. A page was sized by that JSON, in which a null has four bytes.

**Fix.** The catalog records the files' types and the ranges of their values, and `describe_summary` derives one type from them ([column-types.md](../../column-types.md)). A read for an Arrow scan writes NaN as text.
A page's row count and reservation include the size of a null in each column.

**Tests.** `test_scan_schema_follows_from_all_files`, `test_arrow_scan_keeps_nan`, `test_all_writes_and_reads_agree` and `test_arrow_page_of_null_tensors_has_a_bounded_size` in `python/tests/test_value_round_trips.py`.

**Cost.** Format version 5. Files that an earlier release has committed have no such record, so their values can still end a scan with an error. So can pandas periods of several frequencies, which no Arrow column holds.
