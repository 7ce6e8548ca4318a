# A rewrite that filled in a null vector returned a deleted id

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A file is registered with `--skip-null-vectors`, and the ids of two skipped rows are deleted and upserted. After its replacement by a copy that has
those vectors, the first id is in the table, and the second one twice.

**Cause.** A skipped row is not part of the table, so a delete does not concern it, and its filled copy is a new row, as after an append.

**Rule.** A delete or an upsert concerns a skipped row like any other row, from the commit that first added it, and through all its copies. An added row fills
one if it copies no other row, and the added files have fewer skipped rows with its id than the removed ones.

**Fix.** The layout of a file records hashes of its skipped ids, and the snapshot after which deletes concern them. A copy inherits that snapshot. The writer
looks for the id of each filled row in the live tombstones and in the log, which keeps the ids of retired ones. If it finds the id, the row stays deleted, or
the call gets 400. The rule has exposed two more cases, which now get 400:

- A replacement set the vector of a deleted row to null, and the next one filled it in. The id returned.
- An id was deleted, and added again without a vector. A replacement of both files took the filled row for the deleted one, and hid it. An independent
  tester of histories (a model) found that too.

**Cost.** About 10 bytes for each skipped id in the file's record, up to 4,096 ids. A second read of the ids of such files. A call that fills rows reads up to
50,000 log entries. No format version has changed.

**Limits.** A filled row is refused if the log cannot tell: after 50,000 entries, or once GC has deleted a side object that [may have had deletes](expired-registration-refuses-filled-row.md).
If an overwritten file has no recorded ids, because an earlier release added it or it has too many, that concerns each of its rows. A file of an earlier
release has no start snapshot, so the whole log counts.

**Failed attempt.** The first fix only recorded up to which file tombstones had retired. It refused [rewrites that fill
nothing](in-place-rewrite-with-null-vector-is-refused.md) and backfills after any folded delete, and missed the deletes of earlier releases.

**Not built.** Deletion vectors for skipped rows would end the limits for new files. Each fold and rebuild would then have to read data files, and the deletes
that earlier releases have folded would still need the log.

**Tests.** `python/tests/test_replacement_model.py` compares seeded sequences with a reference model. `python/tests/test_row_matching.py` has the single cases,
and `test_expired_side_object_refuses_only_rows_that_it_may_have_deleted` for the limit.
