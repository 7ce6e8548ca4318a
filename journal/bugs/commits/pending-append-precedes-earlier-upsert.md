# A pending append took effect after an upsert, but its row was ordered before it

**Found by** an independent tester (a model).

**Symptom.** A bulk registration with id 7 waited for the index. An upsert of id 7 committed meanwhile, and so did not hide that row. `get` then returned the bulk row first, and a search by id used
the upserted vector. No serial order gives that.

**Cause.** Tombstones order a pending write by the snapshot that makes it visible. Origins order it by the file id that it got when it was saved.

**Fix.** If a write with a later file id has taken effect first, the key index records for each of the write's files the table's next file id at that time. `get`, a search by id and an update
order origins by that rank. Origins survive compactions, purges and releases, so the record does too. A compaction gives an approximate origin to a row that shares its id with no file of
its range, so it now widens that range by the distance that a late file has moved.

**Test.** `pending_rows_stay_after_an_upsert_that_has_overtaken_them`, also after a checkpoint, a compaction and an update.

**Rejected,** none built.

| Option | Why not |
| --- | --- |
| Let the upsert hide the pending row | A write takes effect when it becomes visible, and its client is told that snapshot. |
| New file ids when it becomes visible | The index that makes it visible has the old ones. |
| A live upserted row is always its id's first | It leaves the order against a plain append wrong, and each copy would have to carry the flag. |
| Give the overtaking files an earlier origin | Whether one pending write overtakes another is not known when it is saved. Skipped rows also take a file with origins for a copy. |
| A map of all late files in the state | A load beside live writers adds several a second, for good. The state has only up to 1,024 spans that contain them. |

**Cost,** not measured. Reading several rows of one id from such a span takes a lookup in the key index. A compaction there reads the ids of the neighboring files too.
Rows that were overtaken before format 5 keep their order.
