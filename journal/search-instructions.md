# The instructions of a calibrated search

**Problem.** The index was 78% of a saturated query node, and a prototype in C searched the same rows 1.2 to 3 times as fast. The
[earlier profile](memory-stalls.md) had found memory stalls, but the recall checks and the planner had been added since.

**Method.** A throwaway program linked two versions of the index crate to one index, and ran them in alternating blocks of 100 stored-like or 25
cross-modal searches on the calibrated path. It took the median time of each stage, and compared the results. Three copies of the scan sections kept the 64-d heads out of the
L3 cache. The Zen 5 machine was shared: a time moved by up to a third from minute to minute, and the ratio of two versions by about 0.04. Callgrind gave instruction counts.
Pairs are stored-like / cross-modal.

## Where the time went

| Stage, µs | 10M x 64, before | After | 2M x 768, before | After |
| --- | --- | --- | --- | --- |
| The query's rotation, projection and tables | 1.4 / 3.5 | 1.5 / 3.6 | 12 / 12 | 12 / 12 |
| Routing and planning | 35 / 122 | 31 / 109 | 73 / 95 | 60 / 80 |
| Opening clusters, and selecting cells | 37 / 276 | 24 / 168 | 89 / 153 | 55 / 103 |
| Scanning and refining | 39 / 255 | 36 / 210 | 161 / 328 | 146 / 290 |
| The search | 112 / 657 | 92 / 490 | 335 / 588 | 273 / 485 |
| Recall@10 | 0.968 / 0.964 | 0.969 / 0.964 | 0.968 / 0.968 | 0.968 / 0.968 |

**Wrong guess:** that a search waits for memory. Repeating each query at once, with its data in the caches, saved only a fifth of a stored-like search at 64 dimensions.
Such a search ran 850,000 instructions with AVX2, of which the kernel that scans rows had 140,000.

## Roofline

One core reads scattered cache lines at 4.5 to 6.5 ns each, [as before](memory-stalls.md#roofline). The bound takes 4.5 ns. A centroid is one line at 64 dimensions and 12 at 768. An opened cluster is about 42 and 60 lines, a third of them its extreme rows.
A cell is about 11 and 16 lines, and a refined row 3 and 13.

| Stage | 10M x 64: work | Bound, µs | Measured over it | 2M x 768: work | Bound, µs | Measured over it |
| --- | --- | --- | --- | --- | --- | --- |
| Routing and planning | 1,421 / 4,859 centroids | 6 / 22 | 5 / 5 | 776 / 1,031 centroids | 42 / 56 | 1.4 / 1.4 |
| Opening | 45 / 386 clusters | 9 / 73 | 2.8 / 2.3 | 71 / 235 clusters | 19 / 63 | 2.9 / 1.6 |
| Scanning and refining | 304 / 2,315 cells; 76 / 341 rows | 16 / 119 | 2.2 / 1.8 | 1,043 / 1,963 cells; 137 / 514 rows | 83 / 171 | 1.8 / 1.7 |
| The search | | 31 / 214 | 3.0 / 2.3 | | 144 / 290 | 1.9 / 1.7 |

The scan kernel itself runs at 4.6 ns a line. Prefetches that wait for a page walk take another 10 to 13% of a search.

## Each change

The gain of a change by itself is the ratio of two successive measurements against the first version, so it is uncertain by about 0.05.

| Change | 10M x 64 | 2M x 768 |
| --- | --- | --- |
| The checks of the cells' means and of the extreme rows were scalar loops. They are vectorized, and a section's descriptor fits the line that is prefetched | 1.09 / 1.16 | Not measured |
| A kernel finds the range of a selection's values, which the compiler had not vectorized, and those checks get vector comparisons | 1.08 / 1.09 | 1.07 / 1.06, with the line above |
| One kernel scores, ranks and tests a segment's cells. Margins and extreme rows are passes over 64 segments | 1.03 / 1.04 | 1.04 / 1.03 |
| Planner: sorts of up to 256 keys by counting, vectorized moments and forecasts, and integer products for the query's residual | 1.05 / 1.03 | 0.99 / 1.02 |
| The refinement of a burst is compiled for the instruction set | 1.04 / 0.98 | 1.06 / 1.05 |
| Wide rows are refined by five integer products | Not used | 1.02 / 1.02; on real images 1.04 / 1.08 |
| [A statistical bound for outliers](outlier-bound.md) | Not used | 1.02 / 1.03; on real images 1.1 / 2.3 |
| All | **1.23 / 1.36** | **1.23 / 1.21**; on real images **1.22 / 2.66** |

The integer kernel had been rejected, because an expanded squared distance cancels digits. Exact integer products that are combined in `f64` do not: the result is the exact distance from the
query's 16-bit form. So its only error is one more quantization, and a row takes it only if its own step is 8 times as large.

## What gained nothing

| Option | Result |
| --- | --- |
| Non-temporal prefetches, again | 0.99 / 0.98 |
| The fused kernel alone, with each segment's margins and extreme rows still between two of its calls | 0.98 / 1.02 at 64-d, and 0.95 / 0.98 at 768-d. Branches waited for each segment's square root and division |
| Building a lane mask with shifts in portable code | The compiler left it scalar |
| Zeroing the radii of a block's padding, which can be subnormal | Within the noise on Zen 5. It stays for processors that are slower on such numbers |

## Routing in a large model

1M x 768 rows in clusters of 4 give 250,000 clusters. [Two million](routing.md) take half an hour of one core to train, and were not measured again. A search rescored 2,650 / 5,170 centroids and scanned 36,000 / 61,000 codes,
which are about 71,000 / 132,000 lines, or 320 / 590 µs. Routing took 690 / 1,530 µs before, and 680 / 1,350 after each rescored centroid was located once and prefetched with its scale.
Opening took 197 / 381 µs before, and 153 / 268 after. Over half of those lines are rescored centroids, each on a page of its own, so only [fewer of them](routing.md#what-bounds-it) would gain much.

## Two-stage codes: estimated, and not built

The prototype scanned 128 bits of each row, and read one more cache line for the 4 to 16% that passed. It gained 1.3 / 1.4 on generated rows, 0.9 on text and 1.15 / 1.35 on images, for 40 more bytes of RAM a row.
A scan space of 192 dimensions shows what a first stage would pass in vlake:

| Table | Scan dimensions today | Scanned rows that are refined today, % | At 192 dimensions, % |
| --- | --- | --- | --- |
| Generated, 2M x 768 | 384 | 0.4 / 0.8 | 1.1 / 2.2 |
| Real text, 373,000 x 384 | 256 | 0.5 | 1.1 |
| Real images and captions, 82,000 x 768 | 448 | 1.8 / 3.3 | 6.3 / 16 |

The lines of the rows' codes are about 40% of a search at 768 dimensions. A first stage would save three sevenths of them, and the second stage half of a cross-modal search's refined rows. That is an estimated 1.2 / 1.25 in the index,
nothing at 64 dimensions, and less with every gain in the rows scanned. It would raise the resident bytes from 49 to 92 a row, and needs a second error model for the conservative checks.
For fewer disk reads, [two scan bits](scan-bits.md) already give 3 to 5 times fewer refined rows at that RAM. Without a second stage, 192 dimensions were slower on all three tables.

## What is left

No function of the planner has over 2% of a search. It plans three times, and ranks all scored clusters again each time, so a large gain needs fewer steps: a calibrated class could fix its
budgets in advance and omit the seed round, as the prototype did. The wide round opens the seed's clusters again, which is a seventh to a quarter of the opening.
