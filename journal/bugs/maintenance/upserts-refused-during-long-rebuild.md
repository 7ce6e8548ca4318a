# Deletes and upserts got 429 until a rebuild ended

- **Found by** an independent tester of limits (a model).
- **Symptom.** On a node of 512 MiB, 320,000 upserted rows during a long rebuild made every delete and upsert of every table fail until its end.
- **Cause.** No tombstone retired while a build was registered or a deferred write was pending, because their rows had not applied it yet.
- **Fix.** When the tombstones approach their limit in that state, the leader reads the ids of all files, and commits `ResolveTombstones`. That
  deletes the hidden rows by position, which every reader and build already applies, and retires the tombstones. A release copies those positions
  to the new ids of its files.
- **Not chosen.** Abandoning the build for a fold would starve it under steady upserts. Taking the positions from a fold would not help a first build or a deferred load.
- **Cost.** One pass of one node over the id column of the whole table, each time the tombstones reach half of their limit. The positions stay
  in the checkpoint until the next fold, at about two bytes a row, and are outside that limit. The pass was not timed on a large table.
- **Tests.** `long_rebuild_refuses_no_delete_and_publishes_no_deleted_row` and
  `deferred_rows_stay_deleted_when_they_are_released_after_their_tombstones_have_retired`.
