# Purge

**Partly superseded.** The phase `caches` now waits for [cache leases](cache-leases.md).

A delete only hid a row. Its values stayed in the data file forever, and in other objects for an unknown time. [The guide](../docs/erasure.md)
says what a purge promises.

## Where a row's values are

| Place | How it goes |
| --- | --- |
| A data file that vlake wrote | A copy without the deleted rows [replaces it](file-removal.md), and GC deletes it. |
| File indexes, runs, spills and samples | A rebuild replaces them. |
| Centroids and the transform | The same. A cluster of one row has that row as its centroid, and the mean of a table of one row is that row. |
| The ground truth | The same. It holds sampled rows and clients' queries. |
| Uploads of failed writes | GC lists every data bucket once, and the fence rises to the purge's generation. |
| Memory, the disk cache and sampled queries | Each node evicts them when it reads that GC has finished, or [loses its lease](cache-leases.md). |

A fold would drop the index entries for less, but keeps the model and the ground truth. So a purge always rebuilds an indexed table.

That rebuild calibrates without clients' queries. Filtering them by distance to the deleted rows was the alternative, but no distance is safe: a
query may be another embedding of the same content. The recall monitor raises the effort afterwards if live queries need it.

## Who rewrites the files

Background work never rewrites a data file, so the call does. One commit for the whole table would hold the fence for hours and lose all work
in a crash, so it proceeds in parts of 256 MiB, with a cursor. The rest is durable state in the catalog, and completes without the client.

It is not enough to inspect the files of the purge's first snapshot. A concurrent, earlier purge can commit a copy with a higher id that
still holds rows which the later purge must erase. So a purge also inspects every file that was staged before its first snapshot.

A purge does not expire snapshots early. That would break the retention promise for other readers, and the owner can lower the retention.

Purging 5,000 random rows from 1.5 million of 64 dimensions rewrote 1,184 of 1,200 files. It took 33 s with a retention of 5 s, and 58 s of
the node's CPU, including about 50 searches a second. Their recall was 0.97, and 0.98 before. This was one run of the test profile with
`--threads 4`, on a busy machine.

## The test

The test plants random ids, vectors and column values, purges, and searches every file of the store and of two disk caches for them. The
simulator does the same on its store in its random runs.
The search finds only verbatim bytes, so it recognizes an index entry by its string id, which is stored beside the code. It does not read a node's memory.

One case needed a change outside the purge. If all rows were deleted, training fell back on a deleted row, and the model's mean was that row. It now
trains on a constant vector.

A node confirms its eviction only when no view of an earlier generation is left. That exposed an older leak in one simulator run: a warm-up
hint that arrived after its build had ended kept its generation in memory until the next build. Such a hint is now refused.

## The phases

| The call | Waits for pending writes. Replaces each data file that vlake wrote, and that has deleted rows, by a copy without them. So it does with a file whose [metadata](../docs/input-files.md#what-a-stored-file-keeps), column chunk metadata or dictionary may list the values of other rows. The other rows get a new `file` and `row`. In a restored table, deletes what an interrupted backup has left. |
| `rebuild` | Builds a new index generation, with new centroids and a new ground truth, and without [classes of queries](../docs/search-paths.md). |
| `retention` | Waits until the earlier snapshots have expired. Garbage collection then deletes their objects, and the uploads of failed writes. |
| `caches` | Each node evicts those objects from memory and from its disk cache, and forgets the queries that it has sampled. The purge waits for [every node](../docs/erasure.md#nodes-that-delay-a-purge). |
| `done` | The completion is committed to the table, and is final. |
