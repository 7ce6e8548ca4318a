# A write on a paused node committed to a later table of its name

**Found by** the simulator.

**Symptom.** A node paused after the upload of a small write. The table was dropped and created again, and the write then committed to the new table. The test of this case had been changed to pause only after the write's probe.

**Cause.** A small write starts on the cached head, beside a probe. If the probe found another table, the write started again there. That is right if the node had only missed the drop, and the log does not tell the two cases apart.

**Fix.** The node compares the time since the write's arrival with the new table's age on the store's clock. If the table is certainly younger, the write gets 404. The clock only chooses between two outcomes
that each fit an order of the calls. A write with a [`Vlake-Table-Uuid`](../../table-names.md#a-call-keeps-its-table) never reaches another table, also if the node paused before it read the request.

**A failed attempt.** The first fix answered 503 whenever the probe found another table. The simulator then reported a blocked write: a node that had just resumed got a new write before it had read the drop.

**Test.** `writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing` is restored. The changed test stays as `writer_that_pauses_after_its_probe_finds_its_table_dropped`.

**Cost.** One reading of the store's clock, for a write whose cached head was that of a dropped table. Where timestamps have whole seconds, a creation within 2 s of the arrival can go unnoticed.
