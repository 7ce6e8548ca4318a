# An ids file that started with `PARE` was taken for Parquet

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** `delete --ids-file` refused a file whose first id was `PARENT-001`.

**Cause.** The format was told from the first four bytes. `ARROW1` had the same effect.

**Fix.** A magic number counts only if a control character follows within 64 bytes, as in every real header, or if the name ends
with `.parquet`.

**Cost.** None.

**Tests.** `ids_file_may_start_with_a_magic_number_and_be_a_concatenation` in `crates/vlake/tests/end_to_end/cli.rs`.
