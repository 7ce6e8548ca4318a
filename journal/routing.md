# Routing at 2 million clusters

## Problem

The tree had two levels, with about the square root of the clusters in each. At the production size that is 1,414 branches of
1,414 clusters, and every opened branch costs 1.1 MB of 8-bit centroids. The estimate was 4 ms for a stored-like search and 20 ms for a
cross-modal one. A trained model of that size showed **24 and 61 ms**, and an assignment of 9,250 rows/s a core, or 2,760 in batches of a
delta's size.

## Method

The example `routing` trains a model as the indexer does, builds the index in memory and runs real searches against brute force.
8M x 768 rows in clusters of 4 give 2 million clusters. Times are from a virtual machine with 8 cores, all of them searching, where one core
reads scattered memory at about 8 GB/s. Pairs are stored-like / cross-modal.

Clusters of 4 rows are harder than real ones. Their centroids are almost as noisy as rows, so a tree predicts them badly. The stop
rule also takes every query for a novel one, and opens 1,700 clusters where it would open about 200. So every choice was checked on 125,000
clusters of 48 rows too, and the stored-like time is also given with the novelty fixed at 0.

## Design

- **Groups.** A branch with at least 192 clusters divides its centroids by k-means into groups of about 48. The level lies *below* the
  branches, so the training, its memory and the clusters stay the same. A search opens a fixed multiple of its cluster target in groups.
- **Codes.** Each centroid also has a scan code relative to its parent, 52 bytes in place of 776. The encoder, the kernel and the error
  bound are those of the rows.
- **Rescoring by the bound.** A level rescores centroids from their 8-bit form, best bound first, until no bound reaches the scores that it
  needs. A shortlist of a fixed length would be too short for a topic outside the scan space, and too long for most queries.
- **One descent** serves searches and the assignment. Rows are assigned by Euclidean distance under every metric, so the codes are
  Euclidean, and a search under dot adds the norms back.

## Options
