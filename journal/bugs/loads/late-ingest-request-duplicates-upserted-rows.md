# A late request of a stopped `ingest` duplicated the rows of `--upsert`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A load was killed while a proxy delayed its second batch. The advised `--upsert` run succeeded, and the batch then committed its ids again.

**Cause.** An upsert ignored stopped loads, and [other runs](late-ingest-request-duplicates-rows.md) revoked only the key of the first batch.

**Fix.** Before its first commit, an upsert revokes the key of each missing batch of each stopped load that shares a file or a batch with it.
That needs the record of the load, which another machine lacks. So each batch also carries a snapshot, and the upsert commits a delete without ids, after which
the catalog rejects every batch with an earlier snapshot. A load that still runs reads a new snapshot, and sends its batch again.

**Cost.** One empty commit for each `ingest --upsert`, and one for each revoked batch. The stopped load can then be finished only with `--upsert`. A running load
uploads its batches in flight again. The header `Vlake-Load-Snapshot`, and a field in a file's record and in the state, in format version 3.

**Still open.** A batch that was refused three times is sent without the snapshot, and only the revocation protects an upsert from that request. At first, all later
batches of its load lacked the snapshot too. Now each batch has its own count, so a load beside constant upserts uploads each up to four times.

**Tried: a snapshot on every attempt.** Beside one loop of `ingest --upsert` of one row, three a second on a busy machine, 60 of 69 appends of 8 MB got 410. A shorter
period or a longer upload stops a load altogether. No rule of the node avoids both faults. A request that is in flight during a whole upsert is the same whether its
sender runs or has stopped, and a confirmation by the sender can be delayed in the same way. If the node accepts it, rows can repeat. If it never does, the load starves,
unless each upsert waits for the loads in progress, and so for a lease of a stopped one. That needs a record of running loads in the log, and was not tried.

**No fix is possible for the load of an earlier release.** Its request is a plain keyed append, which every client may send after an upsert.

**Tests.** `test_late_request_duplicates_no_row_of_an_upsert`, `test_running_ingest_completes_beside_upserts` and
`test_late_request_duplicates_no_row_of_an_upsert_on_another_machine` in `python/tests/test_commands.py`.
`test_late_request_of_a_starved_batch_duplicates_no_row_of_an_upsert` is an expected failure.

**Fixed later** by [loads in the log](../../loads.md), which replace the revocation and the fence. An upsert is refused beside an open load, and an aborted load accepts no part.
The test of the starved batch passes.
