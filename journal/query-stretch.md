# Searching a cosine query at a greater length

## Problem

A cross-modal 768-d search refined 4,300 rows, 38 times as many as a stored-like one, and that was
nearly half of its time. On real text-to-image queries, 2.4% of the searches also had to read data
files because 8 bits could not order their rows.

A code's error in a score is proportional to `|q - c|`, the query's distance from the centroid. Every
row has length 1, so the query `a * q` has the same neighbors for any `a > 0`, with gaps between scores
that are `a` times as large. The relative error is `|q - c / a|`, which is least at `a = |c|^2 / (q . c)`.
That is about 1 for a stored-like query, and 3 to 10 for a text among images. No stored format changes.

## Measurements

| Queries | Length | Recall@10 | Rows refined | Searches rescored |
| --- | --- | --- | --- | --- |
| Cross-modal, 1M x 768 generated | 1 | 0.974 | 4,300 | 0 |
| | 2 | 0.978 | 2,160 | 0 |
| | 4 | 0.978 | 1,870 | 0 |
| Real text to 20,000 images | 1 | 0.984 | 1,070 | 2.4% |
| | 4 | 0.989 | 420 | 0.5% |
| Cross-modal, 5M x 64 generated | 1 | 0.969 | 520 | 0.4% |
| | 1.5 | 0.972 | 410 | 0.1% |
| Real text, stored-like | 1 | 0.963 | 96 | 0 |
| | 4 | 0.962 | 105 | 0 |

**Wrong guess:** from the formula I expected 13% less error and 30% fewer refines, and nearly did not try
it. The length also helps the 8-bit codes and the cells' codes, so recall rose while work fell.

## Choosing the length

| Option | Verdict |
| --- | --- |
| A constant | It would cost stored-like 64-d queries 16% more error, by calculation, and near-duplicates their precision |
| From the query's share outside the scan space | Separates the classes (5% against 48 to 59%), but narrow tables have no scan space |
| From the first rows found | The best signal, but scores at two lengths cannot be converted, so two rounds would be lost |
| From the nearest cluster, after routing | Chosen. Only the routing is repeated, for 7 to 20% of stored-like queries |

At length 1 the error vanishes as a row approaches the query; at any other length it does not. A search
that finds a row within a distance of 0.02 therefore starts again at length 1.

`l2` and `dot` rows have no common length, so their queries are not stretched.

## Not tried

Cross-modal queries share an offset. Storing each row's exact product with it, or making cells thin
along it, should cut their cost further, but needs live queries as an input of the rebuild.
