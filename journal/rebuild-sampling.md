# Sampling without a full pass

## Problem

Training needs 64 rows a centroid, about 3% of the table. The first version read every row to draw
them uniformly. On a local store that is 6% of a rebuild. On separate machines with an S3 server it
was 18.6 s of about 70 s (20 million x 64, bound by the network).

## Options

- **Read a quarter of the files.** Files often hold one topic each, so whole topics would be missed.
  Not built.
- **Read one random slice of every stretch of rows** (chosen). A stretch is at most two clusters long
  and never spans files, so every file contributes and no gap is much longer than a cluster. At most
  one in eight of the rows read is kept, which makes the stride 3 at the default sizes. The saving is
  smaller where a slice is shorter than a compressed page or a checksum block.

The sample has since [doubled](cluster-quality.md), and keeps one in four of the rows read, so that
the stride is still 3.

## What it costs

2 million x 64, in generated order and sorted by topic (1,000 k-means clusters), which is the worst
order for slices. `vlake-bench static`, 1,000 queries, one build each:

| Order | Sample | Rows scanned a query | Recall@10 |
| --- | --- | --- | --- |
| Generated | every row | 12,200 | 0.960 |
| Generated | slices | 12,129 | 0.964 |
| Sorted | every row | 12,112 | 0.964 |
| Sorted | slices | 12,116 | 0.966 |

The expected loss on sorted data did not appear. The step takes 2.5 s of 124 s at 100 million rows on
a local store. The run on separate machines was not repeated. `max_sample_stride: 1` reads every row.
