# A search on AVX-512

**Problem.** The [flat scans](flat-scan.md) were written on an AVX2 machine, and their AVX-512 kernels had never run. A search on one core was 0.5 to 2.3 times as fast as the best peer, against a target of 2.
On AMD Zen 5 the kernels passed their tests unchanged, but no test reached the unrolled copy for 192 bits. Each unrolled length now has one. The changes below made a search in the index **1.07 to 1.11 times** as fast,
with identical results. They do not close the gap at 64 dimensions or on real text.

**Method.** A throwaway program loaded a calibrated table from its store, and ran calibrated searches in the index alone. Its versions ran as processes on one core, in alternating blocks of 50 queries, and their results were compared.
The machine was a saturated virtual one, without hardware counters. Two processes of one binary differed by up to 10%, probably because the later one got fewer huge pages. So the first table of gains has the medians of seven launches
in random orders, and a step in it is uncertain by about 0.02. Pairs are stored-like / cross-modal.

## Roofline

A C program scanned blocks of cells that were scattered over 1 GiB, with 14 patterns of prefetches. The best took 4.4 to 7.3 ns a cache line, depending on the density of the cells and on the other load. Adjacent blocks took 2.7 to 4.5 ns,
and blocks in the L1 cache 1.2. The bound takes 4.5 ns for the lines of cells, rows and records, which are computed from the counts. It leaves out the centroids, the projection and the whitening matrix.

| | Generated, 2M x 64 | Generated, 500,000 x 768 | Real text, 372,000 x 384 |
| --- | --- | --- | --- |
| Clusters opened | 34 / 206 | 53 / 135 | 64 |
| Rows scanned | 6,600 / 32,000 | 19,000 / 32,000 | 27,000 |
| Rows refined | 68 / 247 | 138 / 388 | 153 |
| Cache lines | 3,900 / 20,000 | 20,000 / 40,000 | 22,000 |
| Bound, µs | 17 / 91 | 91 / 180 | 99 |
| Measured after the changes, µs | 101 / 273 | 188 / 345 | 248 |

The shares are from profiles of `vlake-bench static` before the changes, in percent of the process.

| Stage | 64-d, stored-like | 64-d, cross-modal | 768-d, stored-like |
| --- | --- | --- | --- |
| The query's transform, tables and class | 2 | 1 | 8 |
| Routing, planning and merging | 24 | 18 | 17 |
| Opening clusters and selecting cells | 17 | 24 | 15 |
| Scanning rows | 14 | 22 | 26 |
| Refining | 11 | 12 | 13 |
| The freshness probe on a directory store | 9 | 6 | 6 |
| Other threads, mostly exact scans that measure the recall | 8 | 9 | 3 |
| The coordinator, copies and the rest | 15 | 8 | 12 |

At 768 dimensions the scan kernel reads its lines at about the bound. At 64, a stored-like search is bound by instructions, and no source line of the index outside the kernel's loads and prefetches has over 2% of it.

## Each change

Each row includes those above it.

| Change | 2M x 64 | 500,000 x 768 | Text |
| --- | --- | --- | --- |
| Unrolled kernels for 256, 320 and 384 bits. The copy "for 768 dimensions" had 192 bits, which neither wide table used | 1.01 / 1.00 | 1.01 / 1.01 | 1.01 |
| No loop that reads each line before a scan, below 384 bits | 1.02 / 1.04 | 1.00 / 1.02 | 1.04 |
| Selections compress their indexes, short sorts use fewer registers, the query's rarity is vectorized, the rotated center is kept, and records are prefetched twice as far ahead. These were not timed apart | 1.04 / 1.04 | 1.02 / 1.02 | 1.07 |
| A matrix product prefetches its next eight rows | 1.03 / 1.05 | 1.02 / 1.04 | 1.07 |
| A thread keeps its last freed blocks | **1.10 / 1.07** | **1.09 / 1.09** | **1.11** |

Conservative searches and a `k` of 1,000 were 0.99 to 1.06 times as fast, and searches with AVX2 1.05 to 1.10 times. Through a node, five alternating runs gave medians of 1.03 / 1.10, 1.22 / 1.12 and 1.15, but that pair of commits
also differs by other changes.

**The reading loop** had gained 3 to 11% on Zen 3. In the C program on Zen 5, it lost up to 15% with blocks of 5 lines and up to 3% with 9, and gained up to 6% with 13 and 2% with 17. So AVX-512 keeps it from 384 bits on. No table with such
codes was timed, nor any Intel processor.

**The cache of freed blocks** had [been removed](memory-limit.md#two-loads-that-exceeded-a-limit-of-256-mib), because on all threads it added 30 MiB to a node of 256 MiB. Now only the runtime's worker threads have it, and only at a
memory limit of 2 GiB or more. By itself it gains 1.02 to 1.07, which is the most of any change: a scan evicts the heap from the L2 cache, and mimalloc cycles through a whole page for each size.

**Wrong guess:** that kernels which had never been timed would hide a large loss. The scan was already at the memory's limit.

## What gained nothing

| Option | Result |
| --- | --- |
| Non-temporal prefetches | 0.98 to 1.03 |
| No burst of prefetches for the first lines of a batch | 0.97 to 1.02 on these small tables. In the C program it gained up to 14% at 1 GiB |
| Prefetching one or four lines of each cell when it is selected, while the memory is idle | 0.97 to 1.03 |
| Prefetching the list in which a scan records its jobs | 0.98 to 1.02 |
| Scoring all rows of a burst before any is compared with the threshold | 1.00 to 1.02 |
| No prefetch of a refined row's centroid | 1.00 to 1.03, but an owner of a large table has not read that centroid before |
| Cached blocks of up to 256 KiB, and more of each size | No gain |
| BMI instructions in the AVX-512 code | 1.00 to 1.01 |

## The rebuild

It was profiled at 500,000 x 768 with a memory limit of 512 MiB, and not changed. With VNNI it takes 22 to 25 CPU seconds, and faiss 36 to 39. About 39% of the time is on I/O threads, half of that in the kernel's reads and writes of data files and spills.
The 8-bit products are about a sixth. In a C program their loop did 285 to 329 products a nanosecond, and a tile of two panels 367 to 390, which would save 3% of the build. Keeping the projection's panels and fusing the rotation's passes would
save about as much together. A factor of two needs [fewer passes over the rows](build-speed.md#roofline).

## What stands in the way

[The comparison with the peers](../docs/performance.md#against-other-indexes) was repeated afterwards. Its ratios rose by far more than these changes gain, because the earlier ones were from another processor or an older commit.

- **Recall.** vlake reaches 0.96 to 0.98, and the peers are tuned to 0.95. At vlake's recall the best of them is 1.2 to 1.7 times slower.
- **Fixed work at 64 dimensions.** A stored-like search takes six times its bound. It plans three times and opens the seed round's clusters twice, and the node adds two fifths to that. A class that fixes its budgets
  in advance and omits the seed round would remove most of the planning.
- **Cache lines at 384 and 768 dimensions.** The search is within 1.9 to 2.5 times its bound, so only fewer rows help much. On text, [a second cell](cell-assignment.md#a-second-cell-for-some-rows-not-built) for some rows
  saved a quarter of them, and needs a new format.
