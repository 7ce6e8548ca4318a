# A file with an empty page blocked every purge

**Found by** independent testers of the clients and of purges (models).

**Symptom.** An append accepted a file that PyArrow wrote with a tiny page size. A purge and a split then failed with "a page cannot be decoded". So did a split
of a file with an unknown logical type.

**Cause.** Validation uses the project's decoder, and the splitter the `parquet` crate. That takes a page without values for the end of the column, and cannot
write a logical type that it does not know.

**Fix.** The splitter skips empty pages, also when the crate looks ahead for the end of a row. It writes a column of an unknown logical type with its physical type.

**Cost.** Such a column loses its annotation in the copy.

**Tests.** `test_file_with_empty_pages_is_purged` and `test_file_with_an_unknown_logical_type_is_purged` in Python.
