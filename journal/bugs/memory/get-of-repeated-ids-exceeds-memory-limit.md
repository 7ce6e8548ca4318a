# A `get` of an id with many rows exceeded the memory limit

**Found by** an independent tester of the fixes to indexing and limits (a model).

**Symptom.** On a node of 128 MiB, lookups of one id with 3,000 rows of 1,024 dimensions took 141 MiB, and one of an id of 16,000 bytes with
6,000 rows took 236 MiB.

**Cause.** The reservation for the rows beyond one for each id ended before the response was encoded, and such a response was encoded whole. The
text of the ids was in no reservation, and the lookup held a further copy for each row to compare it.

**Fix.** That reservation includes long ids, and lasts while the response is streamed. The lookup compares each id as it reads it.

**Cost.** A `get` whose repeated rows and long ids need more than the decoding budget gets 413.

**Tests.** `gets_of_one_id_with_many_rows_stay_within_the_limit` and `get_of_one_long_id_with_many_rows_is_refused_within_the_limit` in
`crates/vlake/tests/end_to_end/memory/large_reads.rs`.
