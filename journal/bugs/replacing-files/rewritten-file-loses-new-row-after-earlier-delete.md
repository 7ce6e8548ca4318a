# A file that was rewritten in place lost a new row to an earlier delete

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** A delete that committed during the replacement hid an added row whose id no removed file had.

**Cause.** Without the old content no row counts as new, so the deletes after the comparison were carried over to all added rows.

**Fix.** The commit has a filter of the ids that only the lost file could explain, and `apply` rejects it if a later delete matches. The
writer then compares again, which gives the 400 of a delete before the call. Rejecting after any delete would starve the call, and an exact
set would be as large as the files. A pending write cannot be refused, so this one becomes visible with its commit.

**Cost.** A new field in format version 3, of up to 2 MiB. Searches scan the added files until they are indexed, also above the scan budget,
unless the call has `defer`. With n such ids, an unrelated deleted id matches with a probability of about n / 16 million, and after five
matches the call gets 503.

**Tests.** `test_rewritten_file_loses_no_new_row_to_a_delete_during_the_call` and
`test_rewritten_file_above_the_scan_budget_loses_no_new_row_to_an_earlier_delete`.
