# One invalid search took 20 times its size

**Found by** an independent tester of limits and guards (a model).

**Symptom.** A search with a string of 60 MiB as `k` took a node of 512 MiB to 1,188 MiB.

**Cause.** The parser's error quoted the whole string with six bytes for each character, and the message was copied several times. The JSON rows of an
append had the same error.

**Fix.** A JSON body with a string above 512 KiB, twice the longest filter, gets 400 before it is parsed. Rows may hold longer strings, so their
parser quotes only 256 bytes.

**Cost.** One more pass over JSON bodies above 512 KiB, other than rows.

**Tests.** `long_string_in_a_numeric_field_stays_within_the_limit` in `crates/vlake/tests/end_to_end/memory.rs`, and the unit test of
`json_strings.rs`.
