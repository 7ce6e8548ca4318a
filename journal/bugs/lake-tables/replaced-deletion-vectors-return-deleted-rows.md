# A catalog object with the content of another one returned deleted rows; one of an earlier release still can (open)

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The wrong `.deletions` object was restored. An exact search returned a deleted row, and `verify` passed.

**Cause.** Neither the object nor its reference tied the content to the path.

**Fix.** In format version 3 the payload of every catalog object ends with the hash of its path. That needs no change of the references, and
lets `verify` restore a chunk with other bytes.

The objects of versions 1 and 2 have no hash. A read compares them with what their reference records, and so do `verify` and a backup for those of the head:

| Object | Compared |
| --- | --- |
| Checkpoint root | Its own path, which it holds |
| Key chunk | The first key, the next chunk's first key, the run's length and its last snapshot |
| File chunk, path table | The number of files, and the snapshots in the names of those that vlake wrote |
| Tombstone chunk | The snapshot and the file id of its last batch. The ids of its last 2 batches with those in their log entries, and of the last 64 in `verify`. |
| Deletion vectors | The size, or the file ids of their chunk |

**Cost.** 8 bytes for each object. A read of an old tombstone chunk also reads two log entries with their side objects,
[if the store returns them within 2 s](../maintenance/unreadable-old-entry-blocks-table.md).

**Limit.** Until [the upgrade](../../format-4.md) of its table, an old object is accepted in place of one that agrees in these values, and the reference of a side object has only its path. A batch is not compared if its
side object has been collected, or if its entry has an operation that can add the ids of earlier entries.

No check can cover all of that. Take two tables of an earlier release whose histories differ in one id of a large delete without an idempotency key. Once GC has deleted
that side object, only the tombstone chunk tells which id it was. So the first table with the second one's chunk is a store that this release could have written, and must open.
The same holds for two deletion vectors once that tombstone has retired. A comparison of the vectors with the ids of the log and of the data files would find the test's case, in a
table whose deletes were all small. It was not built: it reads the whole log and each file with a deleted row, and leaves the same error in any other table.
Refusing what cannot be compared would refuse every intact backup of those releases that has had a large delete.
The upgrade rewrites every object with its hash, under a name that requires one, which covers all later damage.
The comparisons in `legacy/references.rs` are still needed: a backup is never upgraded, and the upgrade itself must not give a foreign object a valid hash.

**Tests.** `catalog_object_with_the_content_of_another_one_is_damaged`, `test_old_catalog_object_with_the_content_of_another_one_is_damaged`,
`test_old_deletion_vectors_with_the_content_of_others_are_damaged` and `test_old_tombstone_chunk_with_other_ids_of_the_same_snapshots_is_damaged`.
`test_old_deletion_vectors_with_another_row_of_the_same_file_are_damaged` and `object_without_a_path_hash_is_damaged_in_an_upgraded_table` cover an upgraded table.
The case `is_upgraded=False` of the first shows the limit, as an expected failure.
