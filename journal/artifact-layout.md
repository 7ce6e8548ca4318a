# Layout of the index artifacts

## Problem

A probed cluster must cost one read however many files and deltas hold its rows. Merges and folds
must not read data files. A row may take 120 B of RAM and 860 B of store at 768 dimensions, and 24 B
and 110 B at 64.

## Decision

An *entry* (id, file, row, 16-bit residual from the cluster's centroid) is the only thing that spills,
deltas, merges and folds move. Everything that makes a scan fast is derived from entries when a
segment is written. So cells are recomputed in every fold, and one function builds segments for both
folds and rebuilds.

| Measured, bytes a row | Scan section (RAM) | Refine section | Store |
| --- | --- | --- | --- |
| 768-d synthetic, 1M rows | 52.5 | 788 | 841 |
| 64-d synthetic, 5M rows | 23.0 | 84 | 107 |

Data with a flat spectrum gets no projection, and takes about 112 B of RAM and 900 B of store at 768
dimensions. That is over the store's budget.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Is the scan code the top bit of the refine code? | No | Sharing saves one bit a dimension, but ties the scan code to the cluster's centroid and to all dimensions. A separate code can use the cell's centroid and a subspace |
| Delta runs | Entries only; owners append them to an overlay | The base format would pad a one-row cluster to 16 rows and a centroid, and a query would visit each of a dozen runs. An overlay is one more cell, and a merge does not change it |
| Oversized clusters | Several segments | New centroids would change the model after training, and cannot separate identical rows |
| Radii of deltas | Not published | The stop rule uses the ranks of rows that it found, so it adapts without them |
| Near-duplicates | Entries carry 16 bits; a base run keeps the low 8 only for rows with a near neighbor | Twelve bits leave an error of 3e-4, which does not order a burst of width 1e-3 to within the tolerance of 1e-6. Fetching vectors when a burst is detected would make folds read data files |
| Exact duplicates | No special case | A hash is unnecessary: equal rows have equal codes, and ties go to the cell found first |
| Per-entry checksums | None | 4 B a row would exceed the 64-d budget. The disk cache verifies its own blocks |

These were decided by calculation; only the chosen designs were built.

The cost of 16-bit entries is that spills and deltas are twice as large as base runs.

## Cluster and cell sizes

Kilobytes that a query reads at recall 0.965 (computed from its counts of scanned rows, opened clusters and refined rows), for
queries like the stored rows / cross-modal queries. Cross-modal figures are extrapolated to that recall.

| Cluster / cell rows | text, 768-d, 377k | synthetic, 768-d, 1M | synthetic, 64-d, 5M |
| --- | --- | --- | --- |
| 4,000 / 128 | 1,826 | 2,414 / 13,760 | 573 / 5,132 |
| 4,000 / 64 | 2,262 | 3,001 / 14,152 | 664 / 4,318 |
| 2,000 / 128 | 1,769 | 2,038 / 14,040 | 537 / 5,114 |
| 2,000 / 64 | 1,912 | 2,255 / 13,103 | 533 / 4,190 |
| 1,000 / 64 | 1,665 | 2,305 / 15,692 | 448 / 4,087 |

Smaller cells scan a third fewer rows but cost as much again in cell tables. 2,000 / 80 lies between
the best rows and stays within 24 B of RAM; it was not itself measured in this table. Clusters of
1,000 would double the model that every node holds, to 3 GB at 4 billion rows.

Training on 32 rows a centroid instead of 128 costs 9 to 14%. A flat k-means instead of the two-level
tree saves 13% at 1,250 clusters, and is not affordable at a million.

## Earlier versions

A model of version 1 has no groups, no codes of centroids, no second rotation, no short codes and no cluster that keeps
vectors. With those defaults its runs are valid runs of version 2, and an index node replaces it by a rebuild.

Version 3 has the layout of version 2, and marks how the generation's rows are encoded. An index node rebuilds a generation of version 2 if its metric is `dot`
or its scan space is projected. Until then, searches read more of it.

| | Before version 3 | Version 3 |
| --- | --- | --- |
| An [outlier's](../docs/format/index.md#base-run) squared residual outside the scan space | Over 4 times the typical one | Over 1.5 times |
| [Outlying clusters](outlier-bound.md#outlying-clusters) under `dot` | May lack those that qualify by a row's norm | Complete, up to 256 |
| A point with a norm above 10^12 | May have each coordinate clamped to that value | Is scaled to that norm |

A model of version 1 has no tails either, and no outlying clusters. A base run of version 1 has no attribute groups, and its directory has only the segments, without the offsets. Every delta of release 0.1.0 has a directory of one page. A generation whose build began before catalog format version 4 may lack the postings of list lengths.

## How the model's parts are chosen

- The scan space has the fewest of 192, 256, ..., 512 dimensions that hold 93% of the residual variance, and the offsets of up to 16 distant groups of rows.
- Query axes are the directions of a projected scan space in which recent queries share an offset.
- A search recognizes queries on rarely used dimensions from the tails.
- A branch with 192 or more clusters has groups of about 48 consecutive clusters.
- The codes of centroids are absent if a code exceeds a sixth of `D` bytes, if the clusters' centroids take less than 1.5 MiB, or if the mean branch has fewer than 192 clusters.
- A cluster keeps vectors if a quarter of its training rows are too near to another one for fine codes to order them.
- With the hash in a fine code, a large group of almost equal vectors has 256 codes, and a group of copies has one.
- A delta's blocks and directory pages follow the shards, so an owner reads its part in one range.
