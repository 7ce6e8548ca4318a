# Open: a purge keeps a value that is a parameter of an extension type

**Found by** an independent tester (a model).

**Symptom.** A user's Arrow extension type lists values of rows in its parameters. After a purge of such a row, the value stays in the footers of the data files and in the log.

**Cause.** The parameters are part of the column's type, as its name is. They are opaque bytes, so a purge cannot tell a value from a unit or a shape.

**Why it is open.** Removing the parameters would change the meaning of the other rows: a period loses its frequency, and a geometry its reference system. Keeping them only for known types
would do that to every user's own type, and the log, which is never deleted, would still have those of earlier appends.

**Remedy.** Store such a column as its storage type or as a dictionary.

**Test.** `test_purge_erases_a_value_from_the_parameters_of_an_extension_type` in `python/tests/test_parquet_metadata.py` is an expected failure.
