# A write on an outdated head was acknowledged with the receipt of a dropped table (fixed)

**Found by** an independent tester (a model), by reading and then with a test.

**Cause.** A [small write runs on the cached head](../../append-request-chain.md), and took each receipt after that head for its own commit. A node can miss the
announcements of a commit with key K, of a drop and of a creation. A new write with K then found K in the dropped table's log and got 200, although the new table lacks its rows.

**Fix.** A write with a client's key waits for its probe, which has run beside the upload and the commit. If the probe finds the table dropped, the write gets 503, and its repeat 404 or 409.
An immediate 409 would be wrong if the commit was the call's own and the drop followed it, and the receipt does not tell the two apart.

**Cost.** A write with a key ends no sooner than its probe. That was not timed.

**Test.** `repeated_key_of_a_dropped_table_is_not_acknowledged`.
