# An Arrow table with an empty chunk was refused

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The node found the stream of a valid table malformed.

**Cause.** PyArrow 27 writes a malformed stream if columns have different chunks and one is empty.

**Fix.** A request is written from [one chunk](python-duckdb-job-cannot-run-again.md).

**Cost.** None of its own.

**Tests.** `test_table_with_an_empty_chunk_is_appended` in `python/tests/test_values.py`.
