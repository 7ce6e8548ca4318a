# Open: reads of delta entries grow with the number of deltas

**Found by** an independent review of the tests whose limits were loosened (a model).

**Symptom.** A query node without a disk cache, whose memory holds the scan codes of the deltas but not their entries, reads those entries from the store. The same searches on the same rows make 949 such reads with
2 deltas and 2,926 with 30, a factor of 3.08. The answers are right. `reads_of_entries_from_the_store_do_not_grow_with_the_number_of_deltas` first required a factor below 3. Its limit was raised to 4 with index format 2, and is now 3.5.

**Cause.** A search reads each block that holds a row to refine. In small deltas, fewer of those rows share a block. Which change raised the factor above 3 was not examined.

**State.** No fix has been tried. A narrower scan bound would save reads, but costs recall.

**Test.** `reads_of_entries_from_the_store_grow_by_a_factor_below_2` in `vlake-query` is an expected failure. It had the original limit of 3 until [other cells](../../cell-assignment.md) moved the factor to 2.99, which fixed nothing. The test with 3.5 stays, so that the factor cannot grow unnoticed.
