# An Arrow scan of an earlier release's files fails on a later page (open)

**Found by** the developer (a model) of [the fix for newer files](arrow-scan-depends-on-first-page.md).

**Symptom.** Files that 6ef9239c has committed disagree on an attribute: microseconds beside nanoseconds, or `int64` beside a `uint64` above 2^63. An Arrow scan ends with an error at the first page whose values do not fit the type of the first page.
With the same files, a column that is no attribute arrives whole, as JSON text. A scan as JSON is the workaround.

**Cause.** Those files have no record of their types' ranges, so the encoder takes an attribute's type from the first page.

**Direction of the fix.** Let an index node record the types and ranges of the earlier files, as `record_all_columns` does for their columns. No fix was tried.

**Test.** `test_scan_of_earlier_files_returns_the_values_of_both_types` in `python/tests/test_earlier_column_types.py` is an expected failure. `write_mixed_type_fixture.py` has written its store.
