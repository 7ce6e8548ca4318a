# A stale replica of an Iceberg catalog brings deleted rows back (open)

**Found by** an independent tester of the fixes of `vlake sync` (a model).

**Symptom.** If a catalog answers a new request with a metadata file from before the synced one, the table goes back to that version until the catalog
catches up. 081f52b ignored such an answer if its sequence number was lower.

**Cause.** Since [a restored table is followed](bug-restored-iceberg-table-is-ignored.md), the node applies every answer that a client has fetched after the last sync.

**Why it is open.** After `register_table` with an earlier file, the catalog gives the same answer as a stale replica, and the store has the same files.
So a sync cannot handle both. Ignoring the answer leaves the table wrong until the next commit to the source, which may never come, while a replica's
lag ends by itself.

**Tests.** The expected failure `test_stale_replica_of_a_catalog_brings_no_deleted_row_back` in `python/tests/test_sync_iceberg.py`.
