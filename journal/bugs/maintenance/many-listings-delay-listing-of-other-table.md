# Many listings of large deletes delay that of another table (open)

**Found by** the developers (models), as the limit of [a fix](verify-delays-listing-of-other-table.md).

**Symptom.** A listing of snapshots with one large delete takes over 3 s beside many other listings or verifications.

**Cause.** They share one lock, which bounds their memory. Each holds it for 250 ms in turn.

**Why it is open.** Those time slices fixed the case of one other call. Turns by table in place of by call were not tried.

**Test.** `many_long_listings_do_not_block_the_listing_of_another_table` in `vlake-catalog` is an expected failure.
