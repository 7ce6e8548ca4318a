# The bound of outliers on the calibrated path

## Problem

A real caption refined 3,400 of 82,000 images, which was four fifths of its time. A prototype with the same codes refined 951. Generated cross-modal queries refine 560 of 2 million rows, so no
benchmark had shown it. Over 80% of the refined rows were *outliers*: rows with over 1.5 times the typical squared norm outside the scan space. Their [bound](scan-bound.md#outside-the-scan-space) allows for
a row that points exactly along the query's part outside that space. For a caption, that margin was four to five times the code's own.

## Options

An unrelated direction gains that bound over the square root of the dimensions outside, which is a twentieth of it for each deviation. SigLIP images of clip art, 500 queries of each class, at a fixed effort, one run each.
Pairs are stored-like / captions.

| Share of the bound | Recall@10 | Rows refined | Rows scanned |
| --- | --- | --- | --- |
| 1 | 0.969 / 0.971 | 179 / 3,933 | 7,650 / 40,700 |
| 0.3 | 0.968 / 0.968 | 160 / 1,487 | 7,490 / 37,900 |
| 0.15 | 0.968 / 0.967 | 158 / 1,052 | 7,460 / 36,600 |
| 0.05 | 0.968 / 0.966 | 157 / 942 | 7,460 / 35,900 |
| 0 | 0.968 / 0.964 | 157 / 894 | 7,500 / 35,500 |

Fewer rows are scanned too, because fewer extreme rows require their cells.

## Choice

The calibrated path takes a tenth of the bound for each deviation of its width, so about 0.2. Its recall is measured with that bound, and a stratum that misses its target stays conservative.
A search whose results refute the bound doubles its width, and gets the whole bound from ten deviations on. The conservative path always has the whole bound.

| Table | Recall@10 before | After | Rows refined before | After | Rows scanned before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Real images, 82,000 x 768 | 0.971 / 0.953 | 0.968 / 0.949 | 160 / 3,356 | 141 / 994 | 7,460 / 30,600 | 7,350 / 28,000 |
| Real text, 373,000 x 384 | 0.965 | 0.963 | 252 | 173 | 40,000 | 32,500 |
| Generated, 2M x 768 | 0.968 / 0.968 | 0.968 / 0.968 | 139 / 558 | 137 / 514 | 34,300 / 64,600 | 34,200 / 64,200 |

These are at equal effort. A calibration makes up for the lost recall with a few percent more cells.

**Wrong guess:** that a [longer query](query-stretch.md) would help captions, whose best length is far above the limit of 4. With limits of 8 and 16, they refined as many rows, at a recall 0.002 and 0.004 lower.

## Outlying clusters

Under `dot`, the best row may be one with a large norm, far from any centroid that a search would open. Each delta,
`PublishGeneration` and the generation therefore have `outlying_clusters`: up to 256 pairs of a cluster and the distance by which its farthest
row exceeds the cluster's trained radius, farthest first. A cluster qualifies if that distance exceeds a typical radius,
or if a row's norm exceeds that of the cluster's training rows by a quarter of one. The
generation's list covers all covered files, and a search opens those of its clusters that could hold a better row. If the list has 16 pairs or more, a conservative search
[opens the other clusters too](../docs/recall.md#data-that-costs-more). The list is empty under other metrics and in version 1.
