# Without an index node, a 410 named an expired snapshot as the oldest

- **Found by** an independent tester of searches (a model). [The fix for slow stores](expired-snapshot-is-answered-on-slow-store.md) caused it.
- **Symptom.** A 410 named snapshot 3 as the oldest. That got 410 too, and the oldest was 7.
- **Cause.** A snapshot that was known to have expired was refused with a reading of any age.
- **Fix.** The node reads the store's time first, and uses the old reading only if that fails or takes over 1.4 s.
- **Cost.** Such a 410 can wait for a put.
- **Test.** `expiry_error_names_the_current_oldest_snapshot_without_an_index_node` in `vlake-node`.
