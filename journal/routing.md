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

Each gain by itself, at 2 million clusters and the same opened clusters, about 1,700 / 2,200:

| | Routing, ms | Recall | Codes scanned | 8-bit centroids scored |
| --- | --- | --- | --- | --- |
| Two levels, no codes | 24 / 61 | 0.988 / 0.960 | | 317,000 / 816,000 |
| Codes alone: every group is opened | 5.6 / 16 | 0.985 / 0.956 | 305,000 / 816,000 | 10,700 / 25,700 |
| And groups | 2.8 / 4.6 | 0.985 / 0.950 | 103,000 / 146,000 | 6,800 / 12,100 |
| And twice the branches | 3.2 / 5.6 | 0.989 / 0.962 | 106,000 / 151,000 | 7,100 / 12,400 |
| The final routing code, an hour later | 2.2 / 3.5 | 0.994 / 0.962 | 109,000 / 151,000 | 7,400 / 12,500 |

The machine's speed varied by up to a factor of 2, and the last line is from a fast period. A later stop rule opens 1.37 times the clusters
for novel queries; [the performance page](measurements/routing.md) has its figures. Groups alone were
measured only at 64 dimensions, which has no codes: with 250,000 clusters they cut the scored centroids from 36,000 / 141,000 to 27,000 /
71,000 at equal recall. The time did not fall in that run, and the prefetch that it lacked was added afterwards.

| Option | Result |
| --- | --- |
| Groups from k-means in the weighted scan space | **Kept.** With 250,000 clusters, a cross-modal search reached 0.959 with 51,000 codes, against 0.960 with 93,000 from k-means in the point space. Stored-like recall fell by 0.002 |
| Groups of 16, 32 or 64 | The same recall for the same number of codes. Smaller groups need more rescoring, and 16 made the assignment 30% slower |
| Half or a quarter of the groups | Cross-modal routing takes 2.6 or 1.9 ms, at a recall of 0.945 or 0.916. Rejected |
| No margin on the bound | 20% faster, and 0.008 less cross-modal recall |
| A margin of 0.5, 0.8, 1.2 or 4 deviations | Real captions found 0.970, 0.972, 0.973 and 0.974 of their images. The margin is 1.1 |
| No margin for groups only | 4% fewer centroids rescored, and no measurable time. Not kept |
| Codes in a small model | Routing among 189 clusters took 54 µs in place of 40, and among 3,800 of 384 dimensions the same. |
| A position of 12 bytes for each scored centroid | A tenth of the routing time at 64 dimensions. A span for each family replaced it |

**Wrong guess:** that the groups would be the large gain, as the count of scored centroids in a prototype suggested. In 768 dimensions a
group's centroid says little about its best cluster, and a search must scan 70 codes for each cluster that it opens. The codes gain 4x, and the
groups 2 to 3.5x.

**Wrong guess:** that the recall lost to groups would come back with more groups. Twice as many gave 0.003, for 40% more time. Twice the
*branches* gave 0.012, because their count had been fitted when a branch cost a megabyte.

## Assignment

| Branches; groups | Rows/s a core | Squared distance to the centroid |
| --- | --- | --- |
| 6; all their clusters, in batches | 9,250 | 0.3905 |
| 6; 32 | 25,000 | 0.3927 |
| 6; 48 | 17,600 | 0.3915 |
| 8; 32 | 20,700 | 0.3903 |
| **12; 20** | 20,400 | 0.3904 |
| **12; 20**, the final code | 40,000 to 43,000; 20,000 ten minutes later | 0.3903 |
| 12; 16, the final code | 43,000 to 47,000 | 0.3920 |
| 12; 12, the final code | 48,000 to 51,000 | 0.3943 |

The same model and the same assignment code ran at half the rate in a later process, whose other steps were slow too. Compare only lines of one run:
the last three, or the three before "12; 20".
The rate no longer depends on the batch, so a delta is assigned as fast as a rebuild.

Comparing a batch with whole branches stays for branches of up to 320 KiB. A row's lookup tables take several microseconds, and the two ways
were equally fast at 125,000 clusters of 768 dimensions.

## Other data

Before and after, with the same opened clusters. The real sets ran on a busy machine.

| Data | Clusters | Routing, ms | Recall |
| --- | --- | --- | --- |
| Generated, another seed, 48 rows a cluster, before the branches were doubled | 125,000 | 1.9 / 8.5 to 0.48 / 1.5 | 0.976 / 0.963 to 0.973 / 0.960 |
| Real text, 768 dimensions | 332,000 | 19 to 6.0 | 0.998 to 0.999 |
| The same | 84,000 | 3.0 to 1.1 | 0.985 to 0.988 |
| Real text, 384 dimensions | 94,000 | 2.0 to 1.2 | 0.981 to 0.984 |
| Real images, with captions as cross-modal queries | 8,300 | 0.32 / 0.57 to 0.24 / 0.65 | 0.992 / 0.973 to 0.992 / 0.972 |

The last line had codes, which a model of that size no longer gets. Small models, on the idle machine, before and after in turn, three times each:

| Model | Routing before, µs | After | Recall |
| --- | --- | --- | --- |
| 2,000 x 768 | 80 to 101 / 122 to 177 | 80 to 103 / 144 to 164 | The same |
| 7,500 x 64, before the last prefetch | 66 to 72 / 202 to 205 | 70 to 83 / 196 to 229 | The same |
| 5,000 x 768, with codes | 127 to 158 / 304 to 444 | 136 to 146 / 331 to 357 | 0.003 / 0.001 lower |

**Wrong guess:** that small tables would gain. Their centroids stay in the processor's cache, and a search opens a large share of them. So only a
model with groups has codes, which is a table of about 75 million rows or more.

## What bounds it

A cross-modal search misses its target of 2 ms. It reads 9 MB of codes and 10 MB of centroids, so the memory alone takes over half of its
time. The 2,200 clusters and as many groups that it opens need exact scores, which is 3.6 MB at least. Next to try:

- Train the branches and clusters in the weighted scan space too, which almost halved the codes when the groups got it.
- Encode clusters relative to a group's *code*, as rows are in a cell, so that no group is rescored.
- Give centroids shorter codes on axes of their own.
