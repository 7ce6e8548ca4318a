# Scan codes and their kernel

## Problem

A 768-d query scans 25,000 rows, and a cross-modal one 150,000. At one bit a dimension that is 2.5
and 15 MB, and the scan is bound by memory bandwidth. Fewer bytes a row are the only large gain.

## Scanning a subspace

Embeddings have a decaying spectrum, so most sign bits of a rotated vector describe little variance.
The scan code therefore covers only the leading principal axes of the residuals, mixed by a random
rotation. The factor `|r|^2 / (r . b)` uses the whole residual's norm, so a row that lies outside the
subspace gets a wide bound and is refined more often; nothing breaks when the data drifts.

One million synthetic 768-d rows, equal effort, a bound of 2 standard deviations:

| Scan dimensions | RAM a row | Recall | Rows refined | Cross-modal recall | Rows refined |
| --- | --- | --- | --- | --- | --- |
| 192 | 31 B | 0.962 | 307 | 0.939 | 17,344 |
| 384 | 49 B | 0.968 | 109 | 0.939 | 6,154 |
| 768 | 112 B | 0.966 | 50 | 0.935 | 1,334 |

On real text, 192 / 256 / 384 / 768 dimensions refine 262 / 133 / 94 / 46 rows at recall 0.965 to 0.969.

Counting 1.4 KB for a refined row, a mix with a fifth of cross-modal queries reads 7.2, 4.8 and 7.0 MB
at 192, 384 and 768 dimensions. Keeping 93% of the variance selects 384 for both sets.

**Wrong guess:** that 192 dimensions would be best, because the error formula barely grows down to
there. That holds for queries like the stored rows. A cross-modal query's scores are so close together
that the same error lets a fifth of the scanned rows through.

**Wrong guess:** that cells trained in the subspace would be worse. They scan 7 to 10% more rows.

At 64 dimensions there is no subspace to drop, and one bit is too coarse; codes below 192 dimensions
get two bits. A query then refines 65 rows.

## The bound

A row is refined if its estimate plus `z` standard deviations reaches the k-th best score. At 768
dimensions without a projection, `z` = 1.4 instead of 2 loses 0.7 points of recall, and 2.2 on
cross-modal queries. With 384 dimensions and equal recall, cross-modal queries read 13.6, 15.7 and
21.0 MB at `z` = 2, 2.3 and 2.7. So `z` is 2.1, and for novel queries 1.7 with long codes and 2.4 with
short ones.

The bound holds only with high probability, so pruning by it would make an answer depend on the order
of the scan, and so on how a round was split among owners. Candidates are therefore ranked by
`min(score, bound)`. Pruning is exact for that key, and the answer is a function of the scanned set.

## Kernel

Blocks of 16 rows are scored by 16-entry table lookups. Entries have 7 bits, so the two nibbles of a
byte add without widening. AVX-512 then gathers each row's four bytes with one byte permutation and
adds them with one VNNI instruction: 8 instructions for 64 code bytes, no horizontal reduction, and
no overflow. The same layout serves AVX2 and NEON, and all give bit-identical bounds.

A popcount kernel was not built: with a 4-bit query it needs 12 instructions for 64 bytes, and has no
fast AVX2 form.

Changes after the first profile, on 5M x 64. The machine was busy, so the times only rank them:

| Change | Microseconds a query, stored-like / cross-modal |
| --- | --- |
| First version: a flattened iterator prefetched line by line, and every block stored its hits | 137 to 141 / 848 to 860 |
| Prefetch by block, store only if there is a hit, an unrolled loop for the shortest code | 95 to 117 / 573 to 699 |
| Masked SIMD comparisons in selection, all ranks in one pass, presized vectors, cell tables prefetched two ahead | 100 to 84 (stored-like, lower effort) |

Auto-vectorized loops were good in their bodies and poor at their ends: the remainder loop of a
count took 5% of a query, and the horizontal sum half of a 64-d distance.

## What to try next

- Storing the high nibbles of the 8-bit code first would halve the bytes of a refine, and an integer
  kernel would need 5 instructions where the float one needs 18.
- [Small cells](small-cells.md) and [a longer query](query-stretch.md) were tried later.
- A second copy of boundary rows was not tried: at 64 dimensions it does not fit 24 B of RAM.

## The bandwidth of small cells

The bandwidth example kept cells of 80 rows after the index had moved to 32, and its plain read prefetched only two cells
ahead. It showed 85 to 100%. With cells of 32 rows, and the best of three prefetch distances for the read, it shows 52 to 90%.
The kernel is the same. Why 640-byte cells fall short on one core was not examined; the cost of each job and a prefetch
cursor that restarts with each batch are the first candidates.
