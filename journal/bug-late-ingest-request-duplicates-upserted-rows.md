# A late request of a stopped `ingest` duplicated the rows of `--upsert`

**Found by** an independent tester of the fixes of the clients (a model).

**Symptom.** A load was killed while a proxy delayed its second batch. The advised `--upsert` run succeeded, and the batch then committed its ids again.

**Cause.** An upsert ignored stopped loads, and [other runs](bug-late-ingest-request-duplicates-rows.md) revoked only the key of the first batch.

**Fix.** Before its first commit, an upsert revokes the key of each missing batch of each stopped load that shares a file or a batch with it.

**Cost.** One empty commit for each such batch. The stopped load can then be finished only with `--upsert`.

**Limit.** It needs the record of the stopped load, so it does not protect an upsert on another machine.

**Tests.** `test_late_request_duplicates_no_row_of_an_upsert` in `python/tests/test_commands.py`.
