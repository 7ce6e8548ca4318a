# Query axes

## Problem

A cross-modal search at 768 dimensions refined 14 times as many rows as a stored-like one. Such queries have 82% of their squared norm in one shared offset, and half of
that offset lies outside the scan space. It multiplies the error of every scan code, but hardly distinguishes the rows.

## Design

The projection gets that direction as an axis, with a weight `w`. Rows are multiplied by `w` along it and queries are divided, so scores do not change. The error's variance
is proportional to `(1 - a + a w^2) (1 - b + b / w^2)`, where `a` and `b` are the rows' and the queries' shares of the variance on the axis. The weight minimizes that, but may
add at most 6% to the first factor, which all other queries pay. Cells are trained in the weighted space; clusters are not.

The axes are the leading principal axes of the distinct sampled searches. A cosine query counts at its least and greatest [length](query-stretch.md), because
lengthening turns the offset, and so there can be two. Stored-like traffic gives no axis, because rows vary along its directions as much as it does.

## Measurements

`fit_stop_rule --queries 800 --live-queries 400`, with a fifth of the live queries cross-modal and none of them measured. One run each. The cost is that program's model
of CPU time, at the effort that gives stored-like queries a recall of 0.967. The second table is real text (377,000 x 384) with an artificial gap: rows and queries got
different offsets of 1.2 and 1.5 times their norm.

| Table | Queries | Axes | Recall | Rows scanned | Rows refined | Cost |
| --- | --- | --- | --- | --- | --- | --- |
| Generated, 500,000 x 768 | Cross-modal | No | 0.983 | 120,000 | 2,113 | 2,435 |
| | | Yes | 0.984 | 88,000 | 478 | 1,312 |
| | Stored-like | No | 0.967 | 20,600 | 156 | 458 |
| | | Yes | 0.967 | 22,300 | 165 | 481 |
| Text with a gap | Cross-modal | No | 0.977 | 77,000 | 944 | 1,350 |
| | | Yes | 0.978 | 67,000 | 268 | 926 |
| | Stored-like | No | 0.967 | 25,400 | 193 | 497 |
| | | Yes | 0.967 | 27,900 | 211 | 528 |

With a fifth of the searches cross-modal, the cost falls by 24% and by 9%. RAM and stored bytes do not change.

## Not tried

- Tables without a projection, and clustering in the weighted space. A prototype gained only from the latter at 64 dimensions, and only on generated data.

[The comparison of scan bits](scan-bits.md) has real text-to-image queries, a live table, and refine sections on disk.

## More axes: codes in the queries' metric

A prototype fitted the whole scan space to the second moment of 4,000 captions, and gained 1.25x for them at a cost of 5% for stored-like queries. A rebuild samples at most 512 searches. With 256 captions and 256 images among them, more
weighted axes approximate that metric. Each weight was relative to what remains outside all axes. 82,000 real images, 1,000 queries of each class, a fixed effort, and one run each. Pairs are stored-like / captions.

| Axes | Recall@10 | Rows scanned | Rows refined |
| --- | --- | --- | --- |
| **2** | 0.968 / 0.957 | 7,510 / 30,300 | 139 / 1,011 |
| 8, with a higher limit on the weights | 0.966 / 0.954 | 7,510 / 30,000 | 153 / 1,040 |
| 32 | 0.966 / 0.955 | 7,280 / 26,800 | 160 / 1,094 |
| 128 | 0.968 / 0.979 | 8,030 / 61,300 | 182 / 2,387 |

Beyond the fourth axis all weights were alike, so those axes are probably the sample's noise. 32 axes scan 12% fewer rows for captions, but refine more for both classes, and refining is the larger cost. Two axes stay. The commit
"Weight the scan space by the queries' 32 principal axes" has the variant, and the next one removes it. Most of what captions refined had [another cause](outlier-bound.md).
