# Precision that follows the data

## Problem

An 8-bit code errs by 0.7% of the row's distance from its centroid. Release 0.1.0 kept 8 more bits for near-duplicates, and treated those as
exact. Groups with a spread of 1e-4 had a recall of 0.84, and rows with one component a million times larger had 0.26. Around deleted rows, 8 bits
fail too, and a search then waits for the data files. [The scan bound](scan-bound.md) has the test that found these causes.

## Rows that 16 bits cannot order

| Option | Groups with a spread of 1e-4 | One discrete large component | Cost |
| --- | --- | --- | --- |
| None | 0.841 | 0.486 to 0.955 | |
| Rescore from the data files | 1.000 | 0.943 to 0.999 | 76 to 100% of the searches read the store, and the ambiguous rows can be a fifth of the table |
| Residuals against the cell | Not built | Not built | A segment is built from entries, which have only 16 bits against the cluster |
| Keep the large components exact, outside the rotation | No effect | Not built | It helps only if the large direction is an axis. Tight groups have the same problem in every direction |
| **The vectors of such clusters in the index** | 1.000 | 0.996 to 1.000 | Five times the bytes of those clusters, and no read |

Entries are encoded before their neighbors are known, and carrying every vector through the spills would make them 2.5 times as large. So training
decides for each cluster, from its sample. Groups that the sample misses, or that come later, are rescored, up to 20,000 rows. If calibration still misses
its target, precision 2 keeps every vector.

Three details mattered:

- **Copies must not be rescored**, and vectors that differ by less than a step have the same 16 bits. Eight bits of a fine code are now a hash of the
  vector, so equal codes mean copies, and the format has no new field.
- **A score in `f32` is not exact enough** for a lengthened cosine query, whose score is up to 2.6 times its distance: recall was 0.919. Candidates keep an
  `f64` score, which orders equal keys.
- **A row with a fine code needs the wide window of a coarse one.** The errors of coarse rows raise the threshold, and the precise row below it was left out of
  the rescore. That cost 4% in a deep shell of deleted rows.

## When to rescore

The density of the best 48 rows gives the mean loss of such a query, and ordinary queries stay far below its limit. A group of 12 near-duplicates hardly changes
that density, but costs 17%. For rows with fine codes, the search therefore also estimates the loss of the rows that it found. The limit is just above the half
row that a pair costs, because ordinary tables have too many pairs. The same estimate for 8-bit codes would, by calculation, rescore a tenth of the cross-modal queries.

## Deleted rows

No row is known in advance to lie in a future shell, so every row needs the extra bits. Narrow tables have room for two: 16 bytes at 64 dimensions.
`fit_stop_rule --check 1000000x64:3`, one run:

| Share of the searches rescored; recall | 8 bits | 10 bits |
| --- | --- | --- |
| Cross-modal | 0; 0.977 | 0; 0.986 |
| Nearest 30 deleted | 39%; 0.984 | 0; 0.988 |
| Results deleted | 78%; 0.993 | 0; 0.984 |
| Nearest 200 deleted | 100%; 0.996 | 13%; 0.976 |
| Stored bytes a row | 106 | 122 |

On 20M x 64 rows, none of 2,000 searches was rescored without deletes. With 30, 60 and 100 of a query's results deleted, 2, 6 and 48% of the stored-like searches were, and 5, 59 and 86% of the cross-modal ones.
So a load that deletes the results of its popular queries rescores a growing share of its searches.

At 768 dimensions, only 61 bytes a row are left within the target of 900, and deltas already take most of them. Rescoring begins at about 100 deleted rows there:
25% of the searches in a loop that deletes its results, and 96% with the nearest 200 deleted. The gains below are computed from the spectrum of the differences between
queries and their 200th neighbors. None was built.

| Second code | Bytes | Error falls by, generated 768-d | Real text, 384-d |
| --- | --- | --- | --- |
| One bit for every value | 96 or 48 | 2 | 2 |
| Two bits on the leading 128 principal axes | 34 | 1.65 | 1.59 |
| Two bits on the leading 192 | 50 | 1.9 | 2.0 |

Each only moves the depth at which rescoring begins by that factor. Reading just the rows next to the k-th would halve the reads near that depth, and save little beyond it.
