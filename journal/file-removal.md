# Removing files

Release 0.1.0 could only add files. A compaction by another program, a lost file, a purge and a sync with a lake table all need files
to leave, so they share one operation, `ReplaceFiles`. [The catalog format](../docs/format/catalog.md#removing-files) has its rules.

## Keeping deleted rows deleted

A tombstone hides rows only in files that are older than it, and it retires once the index has applied it. A compacted file is newer than
every tombstone and still holds the deleted rows, so by default they would all come back.

| Option | Result |
| --- | --- |
| Extend the old tombstones to the new files | Retired ones are gone. An id that was deleted and added again would lose its new row. |
| Reject the replacement if any delete has committed since it was planned | A table with steady deletes could never be compacted. |
| Pin the tombstones with a log entry while the replacement is planned | A crashed writer blocks their retirement, and at the tombstone limit deletes get 429. |
| Replay the log since the plan | Large deletes are in side objects, which GC deletes after the retention. |
| The writer lists the deleted positions as of one snapshot, and `apply` adds the later tombstones | Chosen. |

The chosen rule rejects a replacement only if a fold has retired a later tombstone. The writer then compares the removed files' deletion
vectors with those of its plan, reads the ids of the new positions only, and commits again. A retry thus costs the deletes since the last
attempt and not the size of the files, which is why folds cannot starve it. The test
`replacement_commits_while_folds_keep_retiring_deletes_of_its_rows` forces that case.

The new files come from another program, in any order, so their rows are matched by id. The first version also hashed every vector, to tell
the two rows of an upserted id apart. Vectors are now read only for an id that has both a deleted and a live row.

A lost file has no readable ids. While its deletes are tombstones, those suffice. Once they are positions, only an exact copy, recognized by
the old checksums, can map them. Otherwise the replacement is refused, since guessing could bring a row back; removing the file alone always works.

## Hiding the entries

An entry holds its file id, so the state keeps the removed ids as ranges, and a search tests them where it tests tombstones: for the few
candidates that it refines, and not in the scan of the codes. Hidden rows count towards the threshold of a fold.

A compaction of a whole table is a deferred write. Its build skips the files that the pending write removes, which is safe because the write
becomes visible at the latest with that generation. Without this, the new index would hold every row twice and need a fold at once.

## Wrong assumptions

| Assumption | What happened |
| --- | --- |
| A rebuild need only store the positions of rows that tombstones hid | Rows that were deleted by position came back in `exact` searches once their removal had retired. An end-to-end test found it. |
| Two deltas of the same files have the same entries | A delta that is built after a removal lacks that file. A node that had loaded an unpublished one then missed rows in older snapshots. A delta now lists its `omitted_files`. |
| A path identifies its content | A path can be registered again, so the cache of file footers is keyed by the layout's hash too. A backup refuses that case, because it never replaces an object. |
| A removal retires only with a later fold | The rebuild that had skipped the files was followed by a fold of every shard, which dropped nothing. |

## When the id index spares the read of a lost file

A replacement of a lost file must learn which of its rows were deleted. The id index answers
that if it covers the file and no fold has applied the delete. It lacks the newest files until they are 32 or have 65,536 rows.

## Memory of a replacement

- The call compares hashes of all ids. If they exceed the node's memory, it keeps them in the store meanwhile, at 25 bytes a row or more.

## Filling in skipped rows

A [replacement](../docs/api.md#replacing-files) may fill in the vectors of skipped rows. A delete or an upsert concerns a skipped row like any other, also through
compactions, so a filled row is added only if no such write has had its id since the row was first added. Otherwise the row stays deleted, or the call gets 400
and names the id. It also gets 400 if vlake cannot tell, because a change of over 16 KiB has expired since then, or over 50,000 commits lie between then and
the last folded delete. In both cases, add the filled rows that belong in the table as a file of their own. For a file without
a record of its skipped ids, which an earlier release added, the upserts and those limits count from the table's creation. So do the deletes, if that release
added the file by a replacement, or if an older file has left the table and the log no longer has the registration.

If the old file is overwritten, vlake needs [its record of the skipped ids](../docs/format/table.md#skipped-ids). Without one, every added row may be a filled one.

## What the writer does for a lost file and for skipped rows

If a removed file is lost, an added row whose id no other removed file has may be a copy or a new row. `ambiguous_ids` holds such ids.

A later delete that matches causes a rejection, and the writer looks the id up among the longer hashes
in its memory. It compares the files again only if the id is there, or if those hashes exceed its memory. Such a write is never pending,
unless the client has deferred it. If an added row's id was deleted, the writer looks up the lost file's rows with that id in the id index, and refuses
the call if no run covers the file.

A skipped row has no entry in a deletion vector. If a filled row may come from a file below `retired_tombstone_file_id_end` or `retired_file_id_end`, the writer looks for its id in the log entries after the file's `start_snapshot`.

A purge leaves deleted rows out of its copies, instead of listing their positions. The state keeps a copy's `new_rows` until the tombstones that must not hide them have retired.
