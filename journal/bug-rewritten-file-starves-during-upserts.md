# The replacement of a rewritten file never committed during upserts of other ids

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** A file of 500,000 rows was rewritten in place while a client upserted 1,000 new ids a second. `add-files --remove` exited with 3.

**Cause.** 3% of all ids matched the 24 bits of `ambiguous_ids`. Each match caused a comparison of all rows, during which the next one committed.

**Fix.** The writer keeps 64 more bits of each such id, and rules out a false positive without a read.

**Cost.** 8 bytes a row, up to an eighth of the memory for writes.

**Limits.** Beyond that, each match still causes a comparison, and the fifth ends the call with 503. That is open:
`rewritten_file_is_replaced_during_deletes_of_other_ids_within_any_memory` in `vlake-table` is an expected failure.
With any memory, [continuous large deletes](bug-replacement-retries-without-bound.md) can end the call with 503 too.

**Test.** `test_rewritten_file_is_replaced_during_upserts_of_other_ids`.
