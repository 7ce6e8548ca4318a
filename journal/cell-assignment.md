# A row goes to its nearest cell, not to its nearest cluster

## Problem

Each cluster trained its own cells from the rows that were nearest to its centroid. In many dimensions almost every row lies near a border
between clusters, so a row's true neighbors were divided among several clusters, and shared a cell with unrelated rows in each. A prototype in NumPy
showed it by counts: when rows could move to the nearest cell of their 8 nearest clusters, a search read 1.2 to 1.9 times fewer codes at the same recall.

## The prototype's figures

Codes read at a recall of 0.96, with fixed budgets and exact row scores. Pairs are stored-like / cross-modal.

| Set | Rows | Gain of 8 rounds in memory |
| --- | --- | --- |
| Real text, 384-d | 24k; 94k; 377k | 1.3; 1.4; 1.8 |
| Real images, 768-d | 25k; 101k | 1.2 / 1.2; 1.3 / 1.2 |
| Generated, 768-d | 125k; 500k | 1.3 / 1.5; 1.4 / 1.5 |
| Generated, 64-d | 125k; 2M | 1.4 / 1.3; 1.9 / 1.3 |

- A pass against the previous pass's 1-bit cell codes gave 1.39 on text, two gave 1.56 and four 1.64. Codes of 2 and 4 bits gave hardly more.
- Cells that each pass trained anew gave 1.43 after two passes, so a pass must continue from the previous cells.
- Moves inside one of 14 branches gave only 1.22, so they must cross shards.
- Fresh rows that went to their nearest cluster had a recall of 0.946 where the others had 0.96. By their nearest cell they had 0.961.
- These gained at most 1.1: cells of 16 or 64 rows, and clusters and cells in the queries' metric, which cost stored-like queries 1.4 to 1.8 times as much.

## Design

The cells of 4 billion rows are a k-means with 125 million centroids. Their sums fit on no node, but their scan codes take 6 GB. So a pass is the external
sort that a build already has: it assigns and spills all rows, and each shard trains its clusters' cells and returns their codes. Those are the *cell map*.
The build's real pass then assigns by the map, and each entry carries the label of its cell, from which its segment's cells start. A fold labels the base run's rows with their
cells, so it continues that training, and deltas assign by the same map.

| Where the map is stored | Why, or why not |
| --- | --- |
| In the model | Each query node would load 6 GB that it never reads |
| Nowhere: the leader reads the cell codes of the base runs | Two million small reads, and a copy of a row could go to another cluster than the row after each fold |
| An object of its own (chosen) | One more field in the catalog. Only the leader and the nodes of a build read it |

No answer depends on the map. If it is damaged, deltas go on without it and a rebuild is requested. If it does not fit in memory, its cells are coarser, or it is omitted.

The drift signal still uses each row's distance from its *nearest* centroid, so moved rows do not start rebuilds.

## A row's own vector

A search opened the nearest cluster so that it finds a row that equals its query. With the map, 13 of 100,000 such searches missed at an effort of 0.1, where the test
allows 3. The guess was that the nearest cells of the other candidates must be scanned too. It is enough to open those clusters: no search missed then, with 0, 1 or 2 such cells each.
