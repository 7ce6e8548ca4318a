# The first write after a start got 503 if listings were slow

**Found by** an independent tester of the catalog's fixes (a model).

**Symptom.** Each listing of `data/` takes 1.6 s. A node's first append gets 503 after 2.9 s, and the next one succeeds.

**Regression** of [moving those listings to the first commit](../backup/table-copy-into-running-store-is-damaged.md). Before that, the append took 0.2 s.

**Cause.** `find_named_entries` runs two listings in sequence within the deadline of the write.

**Fix.** The bucket of the next entry is listed beside the list of the buckets, and a later one only if it exists. The later pages of a large directory
no longer wait more than 300 ms for its first page.

**Final fix.** One round of listings still preceded the commit. The [activation](../../activation.md) has replaced them.
`first_write_succeeds_if_a_listing_takes_most_of_its_deadline` in `vlake-node` now passes.

**Tests.** `first_commit_of_a_node_waits_for_one_round_of_slow_listings` and `test_first_append_after_a_start_succeeds_with_slow_listings`.
