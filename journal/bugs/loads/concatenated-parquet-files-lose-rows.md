# Concatenated Parquet files were accepted with the rows of one

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** Two files with the same layout in one body added the rows of the first.

**Cause.** The offsets of the last footer pointed at valid pages of the first file, and nothing checked the bytes after them.

**Fix.** Validation and the splitter of `ingest` refuse a file whose undescribed bytes before the footer could hold the described
ones again, and half a footer.

**Cost.** A valid file that embeds more foreign bytes than data before its footer is refused. A file whose Bloom filters have no
recorded length is not checked.

**Tests.** `concatenated_parquet_files_are_refused` in `crates/vlake/tests/end_to_end/loads.rs`.
