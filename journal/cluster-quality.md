# Better clusters from the same tree

## Problem

Branches are trained separately, so no cluster crosses a border between them, and a flat k-means
scanned 13% fewer rows. Once k-means ran on 8-bit products, training was 3% of a build, and there was
time to spend.

## Method

4M x 64 generated rows, 2,000 clusters, 6,000 queries, cells of 80 rows. The generation was not
calibrated, so every row has the same search effort, and a better tree shows mostly as fewer missed
neighbors. Two builds with one setting differ by up to 0.15 in the share of misses.

| Samples a centroid | Refinement rounds | Beam | Missed, % | Rows scanned | Clusters opened |
| --- | --- | --- | --- | --- | --- |
| 64, with `f32` k-means (three builds) | 0 | 4 | 2.46 to 2.77 | 19,910 | 66.7 |
| 64 (three builds) | 0 | 4 | 2.63 to 2.74 | 19,820 | 66.3 |
| 64, with 20 iterations | 0 | 4 | 2.62 | 19,830 | 66.0 |
| 64 | 0 | 8 | 2.66 | 19,840 | 66.2 |
| 128 | 0 | 4 | 2.53 | 19,840 | 66.0 |
| 256 | 0 | 4 | 2.51 | 19,630 | 65.0 |
| 64 | 1 | 4 | 2.60 | 19,800 | 65.2 |
| 64 | 3 | 4 | 2.48 | 19,720 | 64.9 |
| 64 | 6 | 4 | 2.54 | 19,520 | 63.9 |
| 64 | 3 | 8 | 2.39 | 19,870 | 64.3 |
| 64 | 3 | 16 | 2.29 | 20,080 | 65.0 |
| 128 | 3 | 4 | 2.49 | 19,660 | 63.7 |
| **128** | **2** | **6** | 2.34 | 19,990 | 64.4 |
| 128 | 10 | 8 | 2.28 | 20,050 | 63.7 |
| 256 | 3 | 8 | 2.22 | 19,880 | 63.1 |
| 128, flat k-means | | | 1.89 | 19,680 | 62.2 |

On 377,000 real texts of 768 dimensions, which get a flat tree, 64 samples missed 3.4 and 3.6% with
22,200 rows, 128 missed 3.2% with 21,400, and 256 missed 3.2% with 21,700. The earlier code missed
3.2 and 3.3% with 22,000 rows on 64 samples; with 1,000 queries, that difference is within the noise.

## Choice

A round sends each sampled point to the branch of its nearest cluster, and continues each branch's
k-means for two iterations. It reuses the `partition` and `branch` steps, so it is shared among
nodes and holds one branch at a time. Global Lloyd iterations would need a sum for every cluster, 6 GB
at 4 billion rows.

The guess was that refinement would bring most of the flat tree's gain. It brings about half, and only
together with a wider beam, which by itself gains nothing. A search that opened every branch missed
2.18% instead of 2.34% with 2% fewer rows, so a third of the rest is lost in routing, not in training.

The cost: sampling and training grow from 8% to 13% of a build at 64 dimensions, and to a quarter of
a build of 10M x 768 in 512 MiB, where the sample is written four times. A row is compared with 40%
more centroids.
