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

## What each change gains

An index in memory, searched as on the calibrated path, at the effort that gives a recall of 0.96 on 2,000 stored-like and 1,000 cross-modal queries. These are single builds. Pairs are
stored-like / cross-modal. The real images are SigLIP embeddings of composed clip art, with captions as cross-modal queries, and the real text is MiniLM on dictionaries.

| Rows scanned | Text, 373k x 384 | Images, 106k x 768 | Generated, 2M x 64 | Generated, 500k x 768 |
| --- | --- | --- | --- | --- |
| Nearest cluster, with Hartigan's rule | 34,300 | 7,050 / 44,100 | 9,450 / 39,400 | 17,800 / 25,700 |
| **Cell map of one pass** | 27,300 | 6,760 / 38,800 | 8,430 / 33,400 | 15,400 / 22,900 |
| Two passes | 25,200 | 6,820 / 40,300 | 8,160 / 32,900 | 14,500 / 22,400 |
| One pass, and cells of 20 rows | 19,100 | 5,650 / 38,000 | 6,520 / 25,600 | 10,600 / 17,300 |
| One pass, and cells of 48 rows | 34,500 | 7,790 / 44,400 | 10,600 / 43,200 | 20,300 / 28,100 |
| One pass, and a second cell for 30% | 20,600 | 6,720 / 44,000 | 8,360 / 30,400 | 14,000 / 22,000 |

| CPU time of those searches, µs, on a loaded machine | Text | Images | 2M x 64 | 500k x 768 |
| --- | --- | --- | --- | --- |
| Nearest cluster | 235 | 122 / 1,531 | 89 / 224 | 184 / 312 |
| **One pass** | 210 | 113 / 1,365 | 82 / 224 | 146 / 248 |
| Two passes | 196 | 117 / 1,424 | 87 / 275 | 155 / 265 |
| Cells of 20 rows | 172 | 112 / 1,426 | 91 / 262 | 143 / 299 |
| Cells of 48 rows | 202 | 103 / 1,424 | 70 / 209 | 186 / 290 |
| A second cell for 30% | 170 | 126 / 1,852 | 78 / 248 | 164 / 290 |

The times vary by about 15% between runs, so only the counts separate most variants.

**Wrong guess:** that the prototype's gain would carry over. One pass saves 1.04 to 1.26 times the rows, and 1.0 to 1.26 times the time. A search has a floor that better cells do not lower: the
seed round, the whole nearest cluster, and the cells that its checks require. With those checks off and a seed round of 24 cells, one pass saved 1.38 times the rows on 2M x 64 and 1.50 on text. And a search
opens about as many clusters as before, which at 64 dimensions takes more time than its rows.

The following were measured without that floor, in rows scanned, before the other changes of this table.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Hartigan's rule in the cells' k-means | 1.06 on text, 1.07 / 1.14 at 64-d, 1.10 / 1.09 at 768-d | Yes |
| A tenth of the cluster's score added to the cell's | 1.01 to 1.09. Three tenths lost 4% | Yes |
| A pass over half of the rows in place of all | It kept about 60% of the gain at 64-d | No |
| Passes over a quarter and then half, with the floor | No better than one pass over half. Cells of 8 sampled rows are poor starts | No |
| 4 candidate clusters in place of 8 | 0.88 / 0.93 at 768-d | No |
| 6 iterations from the labels in place of 3 | 1.0 | No |
| No limit on the distance of a candidate | 1.0, so the limit of 1.5 is free | No |
| No packing of the cells' last blocks | 1.0 / 1.05, for more RAM | No |

`BuildOptions::cell_pass_count` is 1, because a second pass saves at most 8% of the rows and adds a third to a half to the build. Cells keep 32 rows: smaller ones scan fewer rows in about the same time.

## Whole nodes

`vlake-bench static --calibration-queries 4000` before and after this change, alternately, three times each, without LTO and beside other builds on the same machine. Recalls are 0.960 to 0.976.

| Generated table | Searches a second, before | After | RAM and store, B a row |
| --- | --- | --- | --- |
| 2M x 64 | 1,527, 2,721, 1,888 / 902, 1,559, 1,175 | 2,272, 3,499, 3,373 / 1,724, 1,872, 1,939 | 22.7 and 127.2, then 22.9 and 128.1 |
| 200k x 768 | 2,214, 2,008, 1,595 / 980, 1,269, 1,010 | 2,286, 2,664, 2,501 / 1,521, 1,879, 1,808 | 50.9 and 843, then 51.4 and 845 |

The scanned rows fell by 1.2 to 1.3 / 1.1 to 1.2. The rates overstate the gain: the machine was less busy in the later column, because the runs on tables of ten times these sizes, which shared it, ended early. Those runs
gave no result for either commit, so **the gain on large tables is not measured.**

The build takes about twice the CPU time. In memory, a row took 2.5 and then 4.4 µs at 64 dimensions, 6.7 and 12.1 on text, and 12.5 and 24.7 on images. The median build of the whole nodes grew from 8.1 to 15.7 s, and
from 4.2 to 6.3 s.

At a memory limit of 512 MiB on 4 cores, the peak was 415 MiB for 10M x 64, against 403 before, and 382 MiB for 500k x 768. That build of 10M x 64 took 2.6 times the CPU time, not twice. It was compiled
without LTO, which leaves `std::array::from_fn` out of line in the assignment's inner loops. Those calls have since been replaced, and the build was not timed again.

## A second cell for some rows: not built

The experiment gave 30% of the rows a copy in the best cell of another candidate cluster, by SOAR's loss with exact cell means, and dropped repeated rows inside one process. A search then opened 1.3 to 1.5 times fewer clusters, except for
captions, and scanned 1.3 times fewer rows on text, but only 0.9 to 1.1 times fewer elsewhere. It refined 6 to 17% more rows, which are disk reads on a large table, and only text was clearly faster. That does not pay for 30% more RAM and stored bytes, nor for
deduplication across owners and rounds in every search, filter and count. The prototype had gained 1.04 to 1.16 in time. It may pay where opening clusters dominates, as at billions of rows.

## What to try next

- Lower the floor of a calibrated search, which hides half of the gain.
- Start a rebuild from the previous generation's map, which would make each rebuild a further pass at no cost.

## The map's size and its limits

The [cell map](../docs/format/index.md#cell-map) takes 0.7 bytes a row at 64 dimensions and about 1.5 at 768, so about 6 GB at 4 billion rows. Each node of a build holds it, and so does
the table's leader, which writes it while the query nodes load the generation, and assigns the rows of deltas. It may take a sixth of the indexing memory of the node that begins the build. A larger table gets a map of
[coarser cells](shuffle-sizing.md#the-cell-map), and no map if 16 cells of each cluster exceed two sevenths. Its searches then scan more rows for the same recall.

## The assignment as built

A row goes to the cluster with its nearest cell among its 8 nearest clusters, and never to one whose squared distance exceeds 1.5 times the nearest one's. Only index nodes read the map.

A generation has no map if it has fewer than 16 clusters, if the map would not fit in memory, or if an earlier release built it. New rows also go to their nearest cluster while a damaged map waits for the rebuild that replaces it.

A rebuild trains a segment's cells starting from the labels of its entries, and a fold starting from the previous segment's cells.
