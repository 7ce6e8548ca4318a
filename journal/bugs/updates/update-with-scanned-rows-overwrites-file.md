# A JSON update with the rows of a scan overwrote the column `file`

**Found by** an independent tester (a model). It was a gap in the [fix for written results](../python/written-result-overwrites-columns.md).

**Symptom.** `POST update` with the edited rows of a scan answered 200. It set `file` to the path of a data file, added `row` and `columns`, and did not apply the edit.

**Cause.** Only appends and upserts checked for the rows of a response.

**Fix.** An update gets 400 if each row has a Parquet file in `file`, an integer in `row` and an object in `columns`.

**Rejected.** Refusing rows without `columns` too. Users keep the origin of a row in columns named `file` and `row`, and such rows look the same. So the rows of a read without `columns` are stored with these two.

**Cost.** The first row of an update is parsed once more.

**Test.** `test_json_update_with_the_rows_of_a_scan_is_refused` in `python/tests/test_written_results.py`.
