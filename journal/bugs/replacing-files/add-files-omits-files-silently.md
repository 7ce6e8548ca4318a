# `add-files DIRECTORY` omitted files with exit code 0

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Files whose path was not UTF-8 or had a control character, and symbolic links without a target, were missing from the
table.

**Cause.** The listing of a directory store skipped what it could not address.

**Fix.** It fails at such a `*.parquet` file, and at a dangling link with the name of a partition.

**Cost.** Every listing of that directory fails until the file is renamed, also that of garbage collection if the file lies among
a table's own.

**Tests.** `directory_with_a_file_that_cannot_be_listed_is_refused` in `crates/vlake/tests/end_to_end/loads.rs`.
