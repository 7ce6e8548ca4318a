# A catalog object with the content of another one returned deleted rows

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
| Tombstone chunk | The snapshot and the file id of its last batch |
| Deletion vectors | The size, or the file ids of their chunk |

**Cost.** 8 bytes for each object.

**Open.** An old object is still accepted in place of one that agrees in these values, and the reference of a side object has only its path. Those releases stored
nothing else about the content, so a reader has nothing to compare. A checksum that is computed after the upgrade would cover only later damage, and was not built.

**Tests.** `catalog_object_with_the_content_of_another_one_is_damaged`, `test_old_catalog_object_with_the_content_of_another_one_is_damaged` and
`test_old_deletion_vectors_with_the_content_of_others_are_damaged`. `test_old_tombstone_chunk_with_other_ids_of_the_same_snapshots_is_damaged` is an expected failure.
