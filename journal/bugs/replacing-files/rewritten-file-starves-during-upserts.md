# The replacement of a rewritten file never committed during upserts of other ids

**Found by** an independent tester of the fixes to the catalog (a model).

**Symptom.** A file of 500,000 rows was rewritten in place while a client upserted 1,000 new ids a second. `add-files --remove` exited with 3.

**Cause.** 3% of all ids matched the 24 bits of `ambiguous_ids`. Each match caused a comparison of all rows, during which the next one committed.

**Fix.** The writer keeps 64 more bits of each such id, and rules out a false positive without a read. `ambiguous_ids` is a Bloom filter with three hashes, so
of the other ids 1 in 40 million matches a file of 50,000 rows, and 1 in 40,000 one of 500,000.

**Cost.** 8 bytes a row, up to an eighth of the memory for writes. The filter takes 6 bytes a row, up to 6 MiB. Its values lie above those of the earlier
filter, so old entries replay as before.

**A second fix.** The filter has a fixed size: 1 in 5,000 ids matches a file of a million rows, and 1 in 60 one of 5 million. [Continuous
deletes](replacement-retries-without-bound.md) could then end the call with 503. After the first false positive, the operation now also carries those 64 bits of each id,
and `apply` compares both. That adds 9 bytes a row to the operation, only in this case. Its tests are `hashes_of_a_million_ids_match_no_large_delete_of_other_ids` and
`rewritten_file_of_a_million_rows_is_replaced_during_large_deletes_of_other_ids`.

**Still open.** A node whose memory cannot hold those hashes has only the filter. `filter_of_a_million_ids_matches_no_large_delete_of_other_ids` in
`vlake-catalog` is an expected failure.

**Tests.** `test_rewritten_file_is_replaced_during_upserts_of_other_ids`, and `rewritten_file_is_replaced_during_deletes_of_other_ids_within_any_memory` in
`vlake-table`.
