# Flat scans, and what bounds a calibrated search

**Problem.** With [better cells](cell-assignment.md) a search scanned 43% fewer rows than 081f52b, but took only 5% less CPU time. The goal was to halve the time in the index.
**It was missed:** the search became 1.13 to 1.18 times as fast at 64 dimensions and 1.06 to 1.13 times at 768, with identical results.

**Method.** A throwaway program linked two versions of the index to one copy of the data, and ran them in alternating blocks of queries, at the effort for a recall of 0.965. One row in 400 was in an
overlay. The machine was a saturated virtual AMD Zen 3 with AVX2, so **the AVX-512 kernels were compiled, but neither run nor timed.** The ratio of two versions varied by about 0.03. All rows are generated,
and pairs are stored-like / cross-modal.

## Where the time goes

The rows are not the cost. At 20M x 64 the wide round's scan was a sixth of a stored-like search and just over a third of a cross-modal one, and better cells do not lower the number of opened clusters.

| Stage, µs | 20M x 64, before | After | 2M x 768, before | After |
| --- | --- | --- | --- | --- |
| Routing and planning | 45 / 175 | 41 / 161 | 85 / 144 | 84 / 145 |
| The seed round | 36 / 98 | 30 / 81 | 54 / 124 | 47 / 111 |
| Opening the wide round's clusters | 31 / 301 | 27 / 280 | 70 / 197 | 65 / 175 |
| Scanning and refining them | 21 / 330 | 16 / 253 | 142 / 411 | 130 / 392 |
| The search | 132 / 904 | 112 / 776 | 351 / 875 | 326 / 822 |
| Centroids; clusters; cells | 1,845 / 9,081; 46 / 498; 183 / 2,196 | The same | 795 / 1,031; 73 / 220; 691 / 1,757 | The same |
| Refined rows | 69 / 319 | 61 / 288 | 134 / 514 | 121 / 483 |
| Cache lines, at 6 ns each | 39 / 351 | | 186 / 383 | |

One core of that machine read scattered cells at 6 ns a line with no other work. So even a search without instructions would gain only 1.9 to 3.4 times.
The scan kernel is now 22 to 46% of a search, and takes 6.5 ns a line at 64 dimensions and 10 at 768. No other function has over 12%, and outside the opening of clusters none has over 9%.

## Dropped prefetches

A C program read cells of 10 lines from 512 MiB, and ran 130 vector instructions for each block of 5 lines. Either part alone took 6.0 and 3.4 ns a line.

| Loading | ns a line |
| --- | --- |
| No prefetch | 42 |
| Each line is prefetched 16 blocks ahead, and each block's first line in a burst before that, as vlake did | 12.4 |
| And each line again 8 blocks ahead | 9.3 |
| No prefetch, but a tight loop reads each line of 32 blocks before they are scanned | 9.8 |
| **The prefetches, and that loop for 16 blocks** | **8.3** |
| The same for 32 blocks | 7.7 |

The processor apparently drops prefetches while its miss buffers are full, and the scan then waits for one block at a time. In vlake 32 blocks were no better than 16, and worse at 768 dimensions.

## Each change

The gain of a change is the ratio of two successive measurements against the first version.

| Change | 20M x 64 | 2M x 768 |
| --- | --- | --- |
| One pipeline for the codes of cells and of rows, without a branch on scores. Flat loops select the cells. The seed round scans all cells first, and rows are refined in the order of their bounds | 1.03 / 1.00 | 1.03 / 1.02 |
| The loop that reads each line of a batch | 1.07 / 1.11 | 1.03 / 1.03 |
| The first lines of 16 heads are prefetched in a burst, extreme rows are aligned, and the loop over cells is specialized for searches without a filter | 1.02 / 1.03 | 1.00 / 1.00 |
| Wide nodes are ranked without a division, routing has one pass less, and scans reuse their buffers | 1.04 / 1.03 | 1.03 / 1.02 |
| All | **1.18 / 1.17** | **1.08 / 1.06** |

Those changes made conservative searches, which scan whole clusters, 4 to 8% slower, and a `k` of 1,000 6% slower. Batches of adjacent blocks now skip the burst and the reading loop, and a large `k` sorts fewer rows
at first. Conservative searches are then 1.01 to 1.09 times as fast as before, and a `k` of 100 or 1,000 is 0.99 to 1.12 times. Searches with a filter were not timed.

**Wrong guess:** that mispredicted branches and instructions were the cost. The first change removed a quarter of the mispredictions in a simulation, and gained almost nothing.

## What gained too little

| Option | Result | Why it is not used |
| --- | --- | --- |
| A copy of each head beside its extreme rows | 1.02 / 1.04; 1.01 at 768-d | It adds 4% to the resident bytes |
| No extreme rows | 1.0 to 1.1 at equal recall | They protect tables with unusual rows. A calibrated search could skip those of segments without such rows, with a limit that must be fitted on real data |
| Clusters of 600, 1,000 or 4,000 rows, and cells of 20 or 48 (4M x 64) | 0.8 to 1.07 | The optimum is flat |
| Lower targets for branches or clusters, or another bonus | 0.83 to 1.05 at equal recall | The same |
| A cross-modal seed round of 20 clusters and 64 cells | 1.03 to 1.07 | It changes the plan, and so the calibrations |
| The reading loop for refined records, prefetches of extreme rows, and other orders of prefetches | 0.97 to 1.02 | |

## Fewer refined rows

Where refine sections are on disk, each refined row is a read. An owner prunes by the seed round's k-th key and its own rows alone, so the reads grow with the owners.

| Refined rows | 20M x 64 | 2M x 768 | Recall, or work at equal recall |
| --- | --- | --- | --- |
| 1 owner | 61 / 288 | 121 / 483 | |
| 3 owners | 73 / 417 | 184 / 739 | |
| 16 owners | 83 / 488 | 261 / 953 | |
| 16, and a forecast of the final k-th key prunes the wide round | 77 / 370 | 192 / 718 | Up to 0.002 less, but **0.07 less** with 250,000 small clusters |
| 16, and a narrower bound in far cells, as a Bayesian estimate suggests | 93 / 428 | 353 / 989 | The same recall |
| 8 owners | 80 / 469 | 237 / 890 | |
| 8, and bounds of 1.8 / 1.4 deviations, plus 0.3 in the seed round | 65 / 350 | 191 / 686 | 0 to 8% more cells |
| 8, and 1.5 / 1.1, plus 0.3 | 57 / 296 | 162 / 525 | 2 to 27% more cells |

The forecast fails without notice when the seed round has found most results, so it is not used. Narrower bounds are only constants of the plan, and pay where a read costs over 0.5 µs.

**Not built:** a second code in RAM with the signs of the first one's error. It would take 10 bytes a row at 64 dimensions, which exceeds the limit of 32, and by estimate save three fifths of the reads.
The rank rule would get half as many samples, and need a new fit.

## Routing among 250,000 clusters

8M x 64 rows in clusters of 32 have a tree like that of 500 million rows. A search scored 5,800 / 61,500 centroids to open 68 / 1,040 clusters. Routing and planning took 105 / 830 µs, of which
the centroids' cache lines alone need 41 / 440. A million clusters and more were not measured again.

| Option | Result |
| --- | --- |
| Scan codes for centroids of 64 dimensions, which only longer ones have | 1.00 to 1.07 in routing, at 0.001 less recall. Each of the 4,200 rescored centroids costs three page walks |
| Selection from a long list with a sampled threshold, in two passes and not nine | No gain, probably because only the first pass waits for memory |
| Each thread keeps the buffers of its last routers | At most 1.02 |

The commit "Try a forecast threshold, sampled selection and coded 64-d centroids" has these and the forecast, and the next one removes them.

## What could still give a factor of two

Only fewer cache lines. A lower recall is the largest lever that needs no new format. Then come [two-stage codes](search-instructions.md#two-stage-codes-estimated-and-not-built) at 768 dimensions, and a better predictor of a
cluster's best cell than its centroid: a cross-modal search opens 5% of the clusters to scan 0.35% of the cells.
