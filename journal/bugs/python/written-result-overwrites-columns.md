# A write of a result stored its fields as columns

**Found by** an independent tester (a model).

**Symptom.** An upsert of a `get` result overwrote the user's column `file` with the path of a data file, and added `row` and `columns.file`. A table with another `vector_column` refused its own scan.
`vlake scan --json` into `vlake ingest` succeeded, and stored the columns `file`, `row` and `columns` in place of the rows' values.

**Cause.** A result has its own fields beside the row's columns, and a write could not tell them apart.

**Fix.** Python marks a result's fields with Arrow metadata. A write leaves out the marked `file` and `row`, gives the id and the vector the table's names, and removes the prefix `columns.`.
pandas, Polars and dicts lose the mark, so `file` and `row` beside `columns.file` or `columns.row` are refused.
A JSON write is refused if its rows have only a response's fields, with a Parquet file in `file` and an object in `columns`. The message has the command that converts them.

**Rejected.**

- The `snapshot` in the schema's metadata as the mark. It survives when the caller replaces `file` by values of their own, which would then be lost. A field's metadata does not.
- Dropping each column `file` whose values look like data files, and unpacking `columns` in JSON. Both guess, and a wrong guess loses values.

**Cost.** A program that stores a result's `file` or `row` on purpose must rename it. A data frame from a read that did not request the user's own `file` has no sign of its origin, so its `file` and `row` are stored like any column.

**Tests.** `python/tests/test_written_results.py`.
