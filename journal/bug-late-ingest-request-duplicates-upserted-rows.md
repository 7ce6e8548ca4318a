# A late request of a stopped `ingest` duplicated the rows of `--upsert` (partly open)

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A load was killed while a proxy delayed its second batch. The advised `--upsert` run succeeded, and the batch then committed its ids again.

**Cause.** An upsert ignored stopped loads, and [other runs](bug-late-ingest-request-duplicates-rows.md) revoked only the key of the first batch.

**Fix.** Before its first commit, an upsert revokes the key of each missing batch of each stopped load that shares a file or a batch with it.
That needs the record of the load, which another machine lacks. So each batch also carries a snapshot, and the upsert commits a delete without ids, after which
the catalog rejects every batch with an earlier snapshot. A load that still runs reads a new snapshot, and sends its batch again.

**Cost.** One empty commit for each `ingest --upsert`, and one for each revoked batch. The stopped load can then be finished only with `--upsert`. A running load
uploads its batches in flight again. The header `Vlake-Load-Snapshot`, and a field in a file's record and in the state, in format version 3.

**Still open.** A node cannot tell a slow request from that of a stopped load, so frequent fences would starve a load. After three refusals of one batch it goes on
without the snapshot, and only the revocation protects an upsert from it. The same holds for the loads of earlier releases.
[A resumed keyed upsert sets no new fence](bug-resumed-upsert-sets-no-fence.md).

**Tests.** `test_late_request_duplicates_no_row_of_an_upsert`, `test_running_ingest_completes_beside_upserts` and
`test_late_request_duplicates_no_row_of_an_upsert_on_another_machine` in `python/tests/test_commands.py`. One case of the last is an expected failure.
