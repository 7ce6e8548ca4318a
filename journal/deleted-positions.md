# The memory of deleted positions

Updates and deletes by filter hide rows by their positions until a fold has dropped them. That takes up to a bit for each row of the table, on every node.
[Each snapshot had its own copy](bugs/memory/snapshots-copy-deleted-positions.md), and so had [each count](bugs/memory/concurrent-counts-exceed-memory-limit.md).

## Snapshots

Only the chosen option was built. The figures of the others are estimates for files of 250,000 rows with 15,000 deleted, and commits that add 25 to each.

| Option | Rows copied for each file and commit | Objection |
| --- | --- | --- |
| Only count the copies, and evict earlier | 15,000 | On a large table a node keeps hardly any recent snapshot, and its peers' searches name those |
| Share each container of 65,536 rows | 15,000 | A delete by filter touches every container |
| One bitmap for each commit | 25 | A lookup reads as many bitmaps as there were commits since the fold |
| A base and one recent bitmap | about 870 | A lookup reads only two, but the copy grows with the square root of the base |
| **Layers with a size ratio of 16,** as for tombstones | about 400 | A file of a million rows can have five layers |

A checkpoint stores the union, so the format is unchanged.

The bounds on recent snapshots and views need the unshared size after each commit. A comparison of two maps would take time in proportion to the changed files, for each retained view.
So a set carries its size and the bytes allocated since it was decoded, and the difference of two sets follows in constant time. It includes the snapshots between them, which is what a bound on all retained views needs.

Sharing leaves the head's own bitmaps, which a small node of a large table may not hold. They have the same limit as tombstones, but a separate sum: `ResolveTombstones` frees tombstones by turning them into positions,
and under one sum it would run again and again without freeing enough.

## Readers

A reader of data files applies the positions and the stored deletion vectors. It uses the positions in place. The stored vectors are spread over objects, after a build one for each task, so a reader needs their union.

- Holding the objects in place of a union was rejected: each spans all files, and a lookup would read all of them.
- A union for each file was rejected: an object that exceeds the catalog cache would be read again for each file.
- **Chosen:** the union of a range of files is shared, for as long as any reader holds it, by all snapshots with the same objects. A selection's pages start at multiples of 256 files, so concurrent ones ask for the same ranges.

The shared unions are in no budget. Readers at different files of one table can together hold one copy of its stored vectors, for each set of objects that they read.

## Measurements

Peak resident sets of dev builds, each from one run on a busy machine.

| Workload | Limit | Before | After |
| --- | --- | --- | --- |
| 32M rows: a delete by filter of 6%, then 70 of 0.01%, on a node that only follows | 256 MiB | 339 to 349 MiB (a tester's release build) | 86 MiB |
| 320M rows: the delete of 6%, then 10 of 0.01% | 1,024 MiB | Not run | 145, then 151 MiB |
| 8M rows: 400 concurrent counts | 512 MiB | 990 MiB (a tester's release build) | 284 MiB, and 144 got 429 |
| 320M rows: 2,000 concurrent counts, for 25 s | 1,024 MiB | Not run | 270 MiB, and 1,488 got 429 |

The admitted counts of both runs shared a starved CPU, and outlasted their clients' timeouts.
