# Small cells with coded centroids

## Problem

With cells of 80 rows, a 768-d search read 1.3 MB of row codes and 0.7 MB of 8-bit cell centroids.
Smaller cells prune better, but their centroids would then cost more than the rows they save.

Counts below are from 2,000 held-out queries (1,000 cross-modal ones at 768-d), on 5M x 64 and
1M x 768 generated rows. A cell gives stored-like / cross-modal queries.

## Cell size

Rows scanned at about equal recall, with exact centroids:

| Rows a cell | 64-d | 768-d, stored-like |
| --- | --- | --- |
| 80 | 19,600 / 178,000 | 25,700 |
| 32 | 12,200 / 87,000 | 14,700 |
| 16 | 9,900 (at a higher recall) / 45,000 to 81,000 | 10,900 |

## Centroids as scan codes

A cell's mean is encoded like a row, and scored by the same kernel: 58 bytes a cell in place of 402 at
768-d, and 26 in place of 82 at 64-d. A code has two natural scales. One gives an unbiased score; the
other, 0.64 times as large with 1 bit, gives the point nearest to the mean.

| Scale, at 768-d | Recall | Rows scanned | Rows refined |
| --- | --- | --- | --- |
| Exact centroids | 0.962 / 0.960 | 14,700 / 74,000 | 84 / 2,700 |
| Nearest point | 0.957 / 0.967 | 18,900 / 125,000 | 109 / 4,100 |
| Unbiased | 0.966 / 0.970 | 16,300 / 117,000 | 130 / 8,000 |

The unbiased scale ranks better and the nearest point refines less. Their ratio is a constant, so the
index uses both: one product ranks the cell, and 0.64 of it is the base of the rows' scores.

## Packing

A cell of 32 rows wastes 8 rows of its last block on average, which took RAM to 25.7 B a row at 64-d,
above the target of 24. Cells with up to 6 rows in their last block now give them to neighboring cells
that have room: 22.1 B, with the same recall. A limit of 8 rows was worse (23.0 B), because fewer cells
are left to receive. Exactly balanced cells were not tried: the last rows would get far cells.

## What it gained

**Wrong guess:** that halving the bytes would halve the time. The first version was *slower* at 64-d
(108 against 94 µs). A search now knows 5,000 cells and scans 450, and planning cost about 5 ns for
each known cell and 35 ns for each scanned one. These changes were made together, and took it to about
85 µs and a cross-modal search from 590 to 490 µs:

- Selection stops within a sixteenth of the requested count and interpolates: about 4 passes, not 14.
- Priorities are kept until the bonus changes by 15%, and visited nodes are a bit mask.
- Ranks are estimated from 128 to 256 visited nodes.
- One flat list of cells for each round, and prefetches of section headers a stage ahead.

In the live job, the first round refined rows of overlays before it had a threshold, which was about 9%
of a profile. Their scan now waits for the second round.

Timings on this machine vary by 25% from minute to minute. Small differences were therefore measured
by running the variants at the same time on one core and comparing CPU time, which repeats within 2%:

| Variant | 64-d, µs | 768-d, µs | Kept |
| --- | --- | --- | --- |
| Cells of 32; 48; 64 rows | 124 at recall 0.975; 107 at 0.971; 101 at 0.967 | 201 at 0.960; 188 at 0.955; 183 at 0.951 | 32: equal at equal recall, and the fewest bytes |
| Clusters of 4,000 rows, cells of 64 | 105 at 0.970 | | No |
| Prefetch distance 2; 4; 8 KiB | 108; 101; 101 | 194; 179; 175 | 8 KiB |
| Prefetch into L2 only | 102 | 186 | No |
| Cell scores converted in whole chunks, without remainder loops | 122 to 118 | | Yes |
| Half as many branches again | 4% more time for 7% fewer misses | | No: equal at equal recall |

At 64-d the net gain over cells of 80 is small, because the search is bound by instructions, not bytes.
It is larger at 768-d, and when many cores share the memory bandwidth.

## Fitting the stop rule again

Coordinate descent over its 22 constants minimized a cost model (clusters, rows, refines, routed
centroids and rounds) on seven sets at once, four of them real. A round was priced as on a cluster of
nodes, which took a stored-like 64-d search from 3.8 rounds to 2.9, and a cross-modal one from 5.5 to 4.8.
The first objective rewarded recall too much and ran off to 0.99.

Two failures of the identical-rows test were real. A cell of duplicates has a radius of 0, which made
every query near it *novel*; a cell now counts with at least half of its cluster's radius. And the rule
counts cells, so cells that k-means cannot divide are cut at 128 rows.

## A second copy of boundary rows

SOAR stores a row in a second cluster, chosen so that its residual there is orthogonal to the first. It was measured in
NumPy with exact scores, on 377,000 real texts, with clusters of 2,000 rows and cells of 32. The cost is the rows scanned
for a recall of 0.96, plus two for each cell scored, with the best number of clusters.

| Rows copied, those nearest to a boundary first | 64-d | 768-d |
| --- | --- | --- |
| None | 7,400 | 17,100 |
| 10% | 7,000 | 16,600 |
| 30% | 6,200 | 14,100 |
| All | 5,700 | 11,100 |

Small cells have already taken most of that gain. Copying 30% would save a sixth of the scan, which is a third of a
search, and take the RAM of a 64-d row from 22 to 29 bytes, above its target of 24. It was not built.

## What to try next

Planning is still about 40% of a 64-d search, with no part above 5%. Owners could scan the cells above
a priority threshold in the round that opens their cluster. By my estimate that saves a round and 15 to
20% of the time.
