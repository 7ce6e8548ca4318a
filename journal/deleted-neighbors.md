# The cost of searches among deleted rows and near-duplicates

## Problem

An independent tester (a model) deleted the results of the same queries 45 times, and their scanned rows grew 35-fold. The target was three times the CPU time of an ordinary search.
In my repetition on 1M x 64 they grew 54-fold, from 8,000 to 429,000, **at a recall of 1.000**. All of those searches were calibrated.

Below, `h` is the number of deleted rows that are nearer than the last result, divided by `k`. All figures are single runs on a machine with a load of 130 to 430 on 32 cores,
so the counts are exact, and the times are only good for ratios.

## The limit

A throwaway program listed the cell of each of the 600 nearest rows of 150 to 500 queries, and the rank of that cell. The table has the mean number of cells that the rank rule needs
to miss 2% of the results, with the best multiplier for each entry.

- *Nearest:* the nearest `10 h` rows are deleted.
- *Results:* the results of earlier searches are deleted. Each row that those have missed is still there, and is now among the nearest. So the search must find all but 0.2 of the nearest `10 h + 10` rows.

| Table | No deletes | Nearest, `h` = 3 | 10 | 45 | Results, `h` = 3 | 10 | 45 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1M x 64 | 89 | 178 | 437 | 958 | 413 | 1,052 | 3,791 |
| 1M x 64, cross-modal | 971 | 1,447 | 1,607 | 2,368 | 2,543 | 4,282 | 9,512 |
| 10M x 64 | 90 | | | | 606 | 1,574 | 7,227 |
| 1M x 768 | 383 | | | | 1,382 | 3,243 | 8,761 |
| 300,000 real texts x 384 | 609 | 999 | 1,555 | 2,199 | 2,006 | 4,359 | 8,652 |

The texts are dictionary entries, cut to 20 tokens and embedded by the quantized all-MiniLM-L6-v2. A cell has about 32 rows, and an ordinary search scans 160 to 250 cells of the first table.

**So the growth is mostly needed.** After 45 rounds, that table needs 120,000 rows, which is 15 times an ordinary search. Even without the rows that stay behind it needs four times,
because the 450th neighbor is harder to find than the tenth. With these cells, a cost that does not grow with `h` contradicts the recall. The search scanned 3.5 times that limit.

## Cause

Three factors each detect deleted neighbors, and they were multiplied.

| Factor | At `h` = 45 | Why it exists |
| --- | --- | --- |
| `(1 + h)^0.5` | 6.8 | [The rows that stay behind](search-paths.md#step-10-deleted-neighbors) |
| [Flatness](flat-queries.md) | Up to 2.4 | Deleted neighbors whose tombstones a fold has dropped |
| An effort of 1 for features that no stratum admits | 2 to 8 | [Queries between topics](bugs/commits/deleted-neighbors-bypass-classification.md) |

The first was fitted on searches that were not classified, and at 64 dimensions. At 768, where flatness grows more, it alone was nearly four times too high.

## Options

| Option | Result |
| --- | --- |
| Rank the cells with another bonus, or with that of the deleted rows | Within 10% on generated rows and texts. The second gains 4 times for queries between two wide topics, and loses 1.8 times among tight ones |
| Estimate the tail from the ranks of the deleted rows, by their 2nd, 3rd or 4th moment | No fewer cells than the mean rank. Its multiplier varied by 1.8 times between the smooth tables, and the mean rank's by 2.2. It needs the ranks on the coordinator, and further rounds. Not built |
| Compute the features as if the deleted rows were results | Not built. A query whose tight topic is deleted would keep its stratum's effort, at which it has a recall of 0.18 to 0.56 |
| Scan a different part of the late cells for each `h`, so that no row stays behind for long | Not built. It could approach *nearest*, but it assumes that the deletes came in small steps. After one search with `k` = 450 and one delete, it would miss most results |
| A further round from 1.2 or 1.5 times the work, not 2.4 | The same curve of rows and recall, with 0.3 to 0.7 more rounds |
| **Limit the product of effort and flatness** | Chosen |

The product that a table needs was close to `c * sqrt(e) * (1 + h)^b`, where `e` is its effort without deletes. That held within a fifth for stored-like and cross-modal queries at 64 and 768 dimensions.
`b` was 0.13 with 500 clusters and 0.28 with 5,000, so it grows with their logarithm. The limit only lowers the former factor, and never goes below the effort of the features. Searches with a filter keep the former factor.

**Wrong guess:** that the generator would do for `c`. It needs 1.7, and I had chosen 1.9. The real texts then had a recall of 0.947 at `h` = 10, and 0.920 at a lower effort. `c` is now 2.3.

These runs are in process. Their recall counts every unseen row among the nearest `10 h` as a miss, which gave up to 0.012 less than a real loop. Cells are scanned rows/recall, at the effort of the class.

| Table | `h` = 10, before | After | `h` = 45, before | After |
| --- | --- | --- | --- | --- |
| 1M x 64 | 50k/0.981 | 46k/0.974 | 215k/0.995 | 163k/0.985 |
| 10M x 64 | 58k/0.962 | 58k/0.959 | 261k/0.973 | 272k/0.974 |
| 1M x 768 (effort 0.75, then 0.7) | 276k/0.998 | 165k/0.988 | 797k/1.000 | 424k/0.994 |
| Real texts (effort 0.85, then 0.7) | 206k/0.993 | 136k/0.961 | 301k/0.999 | 258k/0.982 |
| 40M x 64, with the features' effort of 1 | 387k/0.998 | 113k/0.988 | 1,537k/0.999 | 410k/0.991 |

Only the last line has the third factor, as a client's search does. At the effort of its class, that table had 0.93 and 0.90, before and after. So a large table relies on the features to raise the effort.

## The other costs

| Cost | Change | Gain by itself |
| --- | --- | --- |
| The scan bound had 3.9 deviations at `h` = 45, and a search started again from `h` = 10 on | Its exponent is 1.2 on the calibrated path, not 1.8 | 39 to 50% fewer refined rows at `h` = 10 and 45, and up to 0.9 fewer rounds. Recall falls by up to 0.004, and by 0.007 on texts. An exponent of 0.8 cost 0.019 |
| A search that its codes could not order read all its candidates from the data files. Each read is a checksum block of 64 to 256 KiB | Among deleted rows, it leaves out the results that are three deviations ahead of every other row | See the next section |
| Each refined row had a lookup among the tombstones, and became a sample | **Withdrawn.** A row that could be neither a candidate nor one of the best samples ended after its score | The profile allowed about 5% at `h` = 45. Two tests count the refined rows by those lookups, and one failed |
| The compiler had left the decoding of a short code scalar | One function for each shift | Not measured by itself. The loop had 54% of the samples of the function that refines a row at 64 dimensions |
| A fine code took five passes over the vector | One pass, with the same result | Not measured by itself |

## Through HTTP

One client deleted the results of 150 queries on a calibrated table of 1M x 64, with a seed that no fit had used. Both versions ran at once, each on its own build of the index. The new one still had the withdrawn change.
*First* is the node's CPU time for the first search after a delete. *Again* is that for its repetition, which finds the rescored vectors in the cache. An ordinary search took 0.7 to 0.9 ms on that machine.

| `h` | Scanned rows, before | After | Files read, before | After | First, ms, before | After | Again, ms, before | After | Recall before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 33,700 | 33,100 | 0.04 | 0.02 | 1.3 | 1.3 | 1.1 | 1.2 | 0.985 | 0.984 |
| 10 | 119,000 | 86,600 | 4.0 | 1.7 | 4.0 | 2.6 | 2.3 | 1.8 | 0.999 | 0.992 |
| 20 | 247,000 | 148,000 | 5.4 | 3.5 | 5.7 | 4.0 | 3.6 | 2.6 | 0.999 | 0.993 |
| 45 | 575,000 | 246,000 | 6.1 | 5.5 | 9.9 | 7.2 | 7.5 | 4.1 | 1.000 | 0.995 |

**The target holds up to about 100 deleted neighbors, or 200 with cached vectors, and is missed beyond.** The load inflates the fixed cost of a request, so an idle machine will show higher ratios.

## Near-duplicates

A calibrated table of 1M x 64 had groups of near-duplicates among its generated rows, and 300 queries in each kind of group. This is the version before the changes, where an ordinary search took 0.67 ms.
Every recall was at least 0.993, and at least 99% of the searches were calibrated.

| Rows of a group | Their spread, relative to the norm | Scanned rows | First, ms | Again, ms |
| --- | --- | --- | --- | --- |
| 50 | 0.1; 0.01 | 8,300; 12,300 | 0.7 | 0.7; 0.6 |
| 50 | 0.0001 | 9,400 | **8.5** | 0.7 |
| 1,000 | 0.1; 0.01; 0.0001 | 14,000; 39,000; 49,000 | 0.7; 1.1; 1.5 | 0.6; 0.9; 1.4 |
| 10,000 | 0.01 | 54,000 | **3.1** | **3.3** |

Two cases miss the target. A small, very tight group is beyond the [fine codes](code-precision.md), and its cluster keeps no vectors, so a search reads all 50 rows from the data files. In a very large group,
the scan codes cannot exclude a row, so a search refines all of them.

## What stands in the way

1. **The limit above.** Only cells that predict their best row better would lower it.
2. **A rescored row costs a checksum block**, which is 256 KiB for a vector of 256 bytes here, and about 0.15 ms. Ten of them are 40% of the first search at `h` = 45, and 50 are 90% of one in a tight group.
   Smaller blocks, or vectors in the index for single rows, need a change of the formats.
3. **The margin for real embeddings.** The generated table scans twice its limit, at a recall of 0.995. A measured curve for searches among deleted rows would remove that.

## The rest of a search

A profile of calibrated searches over HTTP on 2M x 64, a fifth of them cross-modal and none among deleted rows, had these shares of the I/O threads. The node was saturated.

| Part | % |
| --- | --- |
| The scan kernel, for rows and cells | 22 |
| Refinement, the ranks of the cells, and the other vector code | 18 |
| Planning and the selection of cells | 14 |
| Linux | 11 |
| Allocation and copies | 8 |
| HTTP and JSON | 7 |
| The runtime, the coordinator and the rest | 21 |

The scan kernel reads at [the limit of the memory](search-instructions.md#roofline), and no function outside the vector code has over 2.5%, except `memmove` with 5%. The scalar decoding was the only defect that I found.
So 1.7 times the main job's rate is not within reach of local changes. The effect of this entry's changes on that job was not measured.

**Tests.** `searches_that_delete_their_results_scan_and_read_little_more_than_they_need` and `results_that_uncovered_rows_push_to_the_end_are_rescored` in `vlake-node`.
