# One scan bit or two, and query axes on disk

## Problem

At the production size the refine sections do not fit in RAM, so each refined row is a read of the disk cache. A cross-modal search on
6M x 768 refined 3,400 rows. The target is under 1,000.

## Refined rows

`fit_stop_rule --check 6000000x768:1801 --queries 900`, with `--live-queries 400` for the [query axes](query-axes.md) and `--two-scan-bits`. That was the largest
table that the program could build in 32 GiB. The real set has 33,000 SigLIP images and their captions, and ran in a throwaway program. One run each.

| Table | Bits | Axes | Stored-like: rows refined | Cross-modal: recall | Rows scanned | Rows refined |
| --- | --- | --- | --- | --- | --- | --- |
| Generated, 6M x 768 | 1 | No | 143 | 0.958 | 239,000 | 3,358 |
| | 1 | Yes | 152 | 0.967 | 165,000 | 712 |
| | 2 | Yes | 57 | 0.968 | 156,000 | 144 |
| Real text-to-image | 1 | No | 95 | 0.988 | 21,000 | 5,334 |
| | 1 | Yes | 103 | 0.985 | 23,000 | 904 |
| | 2 | No | 42 | 0.987 | 19,000 | 1,639 |
| | 2 | Yes | 44 | 0.982 | 23,000 | 314 |

Real captions have over 70% of their squared norm outside the scan space, so the axes gain more there than on generated queries.

## Live, in RAM and on disk

`vlake-bench live --rows 2000000 --dimension 768 --seed 1802 --adopt float16 --random-deletes --no-rebuilds --query-node 0-3`, on an idle 8-core virtual
machine, 12 s each, one run. The first generation has no axes. The table then got 1,000 searches a second, a fifth of them cross-modal, and was rebuilt after 15 s
with no setting. The runs on disk have `--cache-root`, `VLAKE_INDEX_CACHE_LIMIT=600MiB`, 15 cross-modal or 60 stored-like searches a second, and a process that drops the cache's pages every 20 ms.

| Bits | Axes | In RAM: searches a CPU second | Recall; cross-modal | On disk, cross-modal: reads a search | p50 ms | p99 ms | Stored-like: p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | No | 753 | 0.983; 0.979 | 2,200 | 35 | 149 | |
| 1 | Yes | 876 | 0.969; 0.981 | 950 | 12 | 32 | 5.3 |
| 2 | No | 734 | 0.977; 0.971 | 750 | 9.8 | 19 | |
| 2 | Yes | 692 | 0.985; 0.973 | 110 | 7.6 | 13 | 5.0 |

Reads are the device's, in the seconds without a burst from the recall monitor, divided by the rate. The table with two bits kept a higher effort in its second generation,
which explains a part of its lower rate in RAM.

## Choice

One bit stays the default. With the axes it meets the target for refined rows, and in RAM it is as fast or faster. The second bit adds 48 bytes a row at 384
scan dimensions. `vlake-bench static` on 1M x 768 has 49 resident and 842 stored bytes a row, so two bits would have about 97 and 890. That is within the limits of 120
and 900, but doubles the RAM, and leaves no room for deltas: the live table's index objects had 867 bytes a row with one bit.

On disk, two bits win clearly, so they are the switch `--two-scan-bits`. Refined rows grow slowly with the table, from about 480 at 500,000 rows to 712 at 6M,
so one bit will pass 1,000 well before a billion rows.

**Wrong guess:** that twice the scanned bytes would cost a search in RAM about a third. The cells' codes get the second bit too, so fewer rows are scanned, and
far fewer are refined.
