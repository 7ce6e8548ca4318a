# `verify` delayed the listing of another table's snapshots

**Found by** an independent tester of purges and backups (a model). A regression of [the shared bound for listings](../memory/large-deletes-make-tools-exceed-memory-limit.md), in no release.

**Symptom.** A node of 512 MiB verified a table with 240 retained deletes of 300,000 ids. Meanwhile, the listing of a table with one delete of 50,000 ids took 5 to 7 s, against 0.02 s.

**Cause.** `verify` held the node's `inspection_lock` for its whole replay of the retained log. A long listing did the same.

**Fix.** After 250 ms, the holder consumes the log entries that it has loaded, and releases the lock before the next one. Neither call keeps an entry's ids, so the memory bound stays.

**Cost.** Reads of side objects do not overlap across the end of a time slice.

**Limit.** A listing with large entries waits for a time slice of each other such call, and for a read of theirs that stalls.

**Test.** `long_verification_or_listing_does_not_block_the_listing_of_another_table` in `vlake-catalog`.
