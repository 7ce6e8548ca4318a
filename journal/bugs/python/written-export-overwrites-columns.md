# Results that were written back in other forms overwrote columns

**Found by** independent testers (models).

**Symptoms.** Each of these stored a row's position as `file` and `row`, also over the table's own columns:

- a JSON export of a registered file without the suffix `.parquet`, one with a further plain row, or one without `columns`. An upsert of it cleared all other columns;
- an Arrow scan that was sent to `POST upsert`, or saved as Parquet and ingested;
- the data frame or the dicts of a read in Python, which also stored `distance`, `query_index` and `id`.

**Cause.** The node recognized only JSON in which all rows had `columns` and that suffix. Python recognized only the metadata of Arrow.

**Fix.** The node tests each JSON row, with [any name that a Parquet file usually has](own-file-and-row-are-refused.md). Without `columns`, the path of a data file that a table has written tells, as it does in an Arrow stream with a scan's first fields.
Rows in any format are refused if they have `file`, `row` and `columns.file` or `columns.row`. Python leaves out the fields of a data frame or of dicts with such a path. A `distance` that precedes `file` is [refused](write-drops-own-distance.md) unless it is certainly a field.

**Rejected.** Refusing every row with such a path. Earlier releases stored them, and the rows of those tables must stay writable.

**What remains.** [Results that equal plain input](written-dicts-overwrite-own-id.md). A Parquet export without a prefixed column is taken with its `file` and `row`.

**Cost.** A file with those three names can no longer be registered.

**Tests.** `test_each_row_of_a_json_export_is_recognized`, `test_arrow_scan_is_refused_over_http` and `test_unmarked_result_stores_none_of_its_fields` in `python/tests/test_written_results.py`.
