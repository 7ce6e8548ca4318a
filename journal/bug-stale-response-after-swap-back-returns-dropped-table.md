# A stale response brings a dropped Iceberg table back after a swap back (open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A catalog's name moves from table A to B and back to A, whose later commits are all synced. One stale response names B. The sync succeeds, and
searches return the rows of B.

**Regression** of [the fix for stuck followers](bug-stale-response-keeps-follower-on-dropped-table.md). 081f52b has the bug too.

**Cause.** `has_returned` is never cleared, so `is_alternating` in `crates/vlake-sync/src/iceberg/mod.rs` keeps accepting B.

**No fix was tried.** A sync of a later version of the same source could clear it.

**Test.** `test_stale_response_after_a_swap_back_returns_no_dropped_table` in `python/tests/test_sync_iceberg.py` is an expected failure.
