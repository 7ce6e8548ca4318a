# A delete from concatenated ids files missed a row

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** The first id of the second file stayed live.

**Cause.** Its byte order mark became a part of the id.

**Fix.** A mark at the start of a line is dropped, and one elsewhere is refused as ambiguous.

**Cost.** An id that starts with U+FEFF must be passed as an argument.

**Tests.** `ids_file_may_start_with_a_magic_number_and_be_a_concatenation` in `crates/vlake/tests/end_to_end/cli.rs`.
