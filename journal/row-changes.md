# Updates, deletes by filter, counts and scans

## The problem

An independent tester (a model) tried the product as a media search team would, and found the API the reason not to adopt it. A change of one column took a `get` and an
`upsert`, which restored a row that was taken down in between. A takedown of 107,072 rows took 216 calls and 16 s, and was not atomic. No call counted the live rows.

Tombstones could not express these writes. A tombstone hides all rows with an id, and a filter selects rows. It also takes memory on every node for each id, where a bitmap of positions takes a bit or less.

## The decision

Both writes are a `ReplaceFiles` that deletes rows by position and, for an update, adds changed copies. That operation already carried concurrent tombstones over to
its added files, could stay pending behind the index, and was applied by folds and rebuilds. So the index and the search path did not change.

| A concurrent | Effect |
| --- | --- |
| Append or registration | None. Its rows are later than `filter_snapshot`. |
| Delete by id or upsert | None. `apply` carries its tombstones over to the copies, so the update is ordered before it. |
| Update, delete by filter, purge or replacement of a selected row | A conflict. The writer selects again on a newer snapshot. |
| Fold that retires a later delete | A conflict, because the state no longer has that delete. |

A file's rows never change, so a new attempt evaluates the filter only on the files that are new, and copies only the rows without a valid copy. It marks the outdated rows of its staged copies as deleted.

## Options that were not built

These were judged on paper, and have no figures.

- **Record where each copied row came from, and follow that in `apply`.** A delete would then never conflict with an update. But two updates of one row still conflict, and a compaction by another
  program has no such record. Selecting again handles all three with one mechanism, and reports a later `filter_snapshot`.
- **Retry without a lock.** A change of a whole table conflicts with every update of any row, so it commits only if none falls within its last attempt. The lock is in the log, and is taken after two conflicts.
  A conflict with a lock counts a quarter, because otherwise each lock would make the next writer take one. A waiter replaces the lock after its timeout, so no answer depends on a clock.
- **Keep each copy's origin,** so that an update keeps the order among the rows of one id. That takes 12 bytes a row in the catalog, or one file for each source file. An updated row counts as written last instead.
- **Copy through Arrow or JSON.** Both change some types, such as INT96 and intervals. The copy reads levels and physical values with the point reader, which fetches only the pages of the selected rows.
  The purge's splitter also keeps types, but decodes the whole file.
- **Select through the index's attribute groups.** That would be faster on a large table, but it needs a fan-out to the shards' owners and a second path for uncovered files and unindexed attributes.
  It is the next step for speed.

## What the design changed elsewhere

- A replacement carried the deletes that retired during its work by id. After a delete by filter, that would also delete another row with the same id. A purge now maps them by position, and a compaction compares its files again if an id has several rows.
- An update that began before a purge can commit a copy of a row that was deleted meanwhile. So a purge looks for later files again if a row change took effect during one of its parts.
