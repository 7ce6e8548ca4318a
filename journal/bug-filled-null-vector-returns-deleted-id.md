# A rewrite that filled in a null vector returned a deleted id (partly open)

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A file is registered with `--skip-null-vectors`, and the ids of two skipped rows are deleted and upserted. After its replacement by a copy that has
those vectors, the first id is in the table, and the second one twice.

**Cause.** A skipped row is not part of the table, so a delete does not concern it, and its filled copy is a new row, as after an append.

**Fix.** A replacement also reads the ids of the skipped rows. A filled row is deleted if a tombstone hides its id in the removed file, and a delete during the
call hides it too. A retired tombstone leaves no trace of a skipped row, so the state records up to which file tombstones have retired. If one may have
concerned a filled row, the call gets 400. So it does if the id has a tombstone, and several added rows have it or the removed file is itself a copy.

**Cost.** A field in the state of format version 3, and a second read of the ids of such files. Once any later delete or upsert is folded, even of other ids, filled
rows must be added in a request of their own. If the removed file is then lost or overwritten, its skipped ids are unknown, and every new row is refused.

**Still open.** The id still returns if [an earlier release retired its tombstone](bug-filled-null-vector-returns-id-deleted-before-upgrade.md), or if [a
compacted file is filled in place](bug-compacted-file-filled-in-place-returns-deleted-id.md).

**Open regression.** The fix refuses [rewrites in place that fill nothing](bug-in-place-rewrite-with-null-vector-is-refused.md), and filled rows after
[unrelated](bug-filled-null-vector-is-refused-after-unrelated-delete.md) or [earlier](bug-filled-null-vector-is-refused-after-compaction.md) deletes.

**Tests.** `test_rewrite_that_fills_in_a_null_vector_returns_no_deleted_id` and `test_filled_null_vector_is_added_only_if_its_id_was_not_deleted` in
`python/tests/test_row_matching.py`.
