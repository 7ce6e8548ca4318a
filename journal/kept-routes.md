# A rebuild routes each row once

## Problem

A rebuild passes over all rows twice: to train the [cell map](cell-assignment.md), and to encode them. Both passes descended the centroid tree for each row, with the same model. That work grows with the square root of the table, and at
[2 million clusters of 768 dimensions](routing.md#assignment) it took 24 to 50 µs, of the 77 µs a row that 40 minutes on 128 cores allow for 4 billion rows.

## Design

The first pass now finds all 8 candidate clusters, and each task stores them with the rows' positions, in 72 bytes a row. All passes have the same ranges, so a later task reads one such object, while it waits for its turn to encode. Rows that are deleted meanwhile are
skipped, and a batch with an unknown row is routed again. The entries are the same as without it, which a test checks through a killed node and deletes between the passes.

The figures are the CPU µs a row of the encoder alone, on one AVX2 core of a busy machine: the medians of three repeats on 20,000 generated rows. The models were trained on 3 rows a cluster, and every cluster of the map has the same 63 cells.

| Clusters x dimensions | Rows that they stand for | Before: first pass; second | After | Gain of both |
| --- | --- | --- | --- | --- |
| 5,000 x 768 | 10M | 8.6; 17.9 | 9.7; 10.6 | 1.31 |
| 50,000 x 768 | 100M | 21.8; 32.6 | 23.3; 12.6 | 1.52 |
| 250,000 x 768 | 500M | 45.8; 61.0 | 52.5; 14.9 | 1.58 |
| 500,000 x 64 | 1 billion | 7.9; 13.7 | 9.1; 5.8 | 1.45 |

The first pass costs 1 to 7 µs more, for 8 candidates in place of one.

| Case | Routes are kept |
| --- | --- |
| The dimension times the root of the cluster count is below 32,768: 3.6M rows at 768 dimensions, or 520M at 64 | No. By estimate, the saving nears the cost of the longer first pass and of the object |
| They would take over 15% of the rows from a spill, as at 4 billion x 64 in an indexer of 2.5 GiB | No. The [shuffle's reads](shuffle-sizing.md) grow with the square of that loss |
| They exceed half of the buffer of a node that is smaller than the first | Not by that node |

Keeping the rows' coordinates too would save the second projection, but they are five times the size of the routes. Putting the routes into the training spills fails, because those are sorted by cluster and the second pass reads by position.

## What bounds 4 billion x 768

These are estimates, because no such table was built.

- **CPU time.** A rebuild of a small table takes [44 to 50 µs a row](../docs/performance/build.md#cpu-time) on Zen 5, and took 86 on the busy AVX2 machine above. One descent of the large tree adds 24 to 50, where two added twice that. So 128 cores need
  at least 36 minutes of the first kind and about an hour of the second, before the training of the branches. The rest of the profile is [flat](build-speed.md#roofline).
- **The network.** A row moves 14.6 KB: 6.9 of float32 data files, 2.0 of samples, 4.9 of spills and routes, and 0.85 of index. That is 58 TB, or 24 Gbit/s for 40 minutes on each of 8 nodes.

Both fall by about a third without the training pass. A rebuild could take the previous generation's map only if it also kept that generation's clusters.
