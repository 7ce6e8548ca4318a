# A Python job with DuckDB nulls could not run again

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** Each rerun with the same key got 409.

**Cause.** A key is bound to the bytes of its request, and those had the arbitrary bytes under nulls. Chunks and dictionaries
changed them too.

**Fix.** The client writes a normalized copy: one chunk, no dictionary or view, zeros under nulls and no elements in null lists.
The split measures that copy.

**Cost.** One or two copies of each request. Stored files have the values of a dictionary and not its type. A key that an earlier
client has used may get 409 for the same rows.

**Failed attempt.** The first version left the elements of a list as a slice. The IPC writer pads a slice with the bytes that
follow it, which the seeded test showed for maps.

**Tests.** `test_equal_rows_repeat_a_write_however_they_lie_in_memory` and
`test_dictionaries_and_duckdb_nulls_do_not_change_a_write` in `python/tests/test_resumption.py`.
