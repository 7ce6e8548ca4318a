# Building within a memory limit

## Problem

A builder must stay under `--memory-limit` whatever the rows, files and skew, at no less than 70% of
its unlimited speed.

## One reservation for each task

Buffers that each reserve from a shared budget deadlock when every task holds some and waits for
more. A task instead reserves its whole working set once, and divides it itself. Deltas have their
own resource pool, so they never queue behind a rebuild.

A task for each thread was rejected on paper: at 512 MiB its spills would be 8 MiB, 1,850 of them at
100 million rows, and one block of each would not fit in a merge. So a few tasks run, each spreading
its jobs over all threads, and a merge pass bounds the fan-in when there are still too many spills.

The first division was half buffer and half jobs, less 24 MiB for an S3 upload on every store. At 768
dimensions that left room for one segment a task. Now a merge gives three quarters to its jobs, and
the upload's share is what the store reports. This change was not timed by itself.

At 512 MiB and 100 million rows, about 480 spills met a fan-in of about 230, and a pass rewrote all of them: 25 of 109 s. Now a merge of
many runs takes half of its task's memory for reads in place of a quarter, which doubles the fan-in. A pass that can reach the fan-in by
merging at most half of the spills merges only those: 40 of 480 for a fan-in of 450.

## The allocator was the real cost

The first version stayed under the limit, but used 2.3 to 2.7 times the CPU. The wrong guess was
small reads; the profile showed page faults, `madvise` and TLB shootdowns, because under a small
limit the allocator was told to return every freed page at once.

First builds with 8 threads, one run each, on a machine so loaded that only CPU time is meaningful:

| Purge policy at 512 MiB | 3M x 64: CPU s | Peak MiB | 600k x 768: CPU s | Peak MiB |
| --- | --- | --- | --- | --- |
| At once | 28.8 | 118 | 27.9 | 183 |
| After 10 ms | 12.0 | 277 | 15.2 | 377 |
| After 100 ms | 13.8 | 264 | 15.3 | 421 |
| Only near the limit (chosen) | 14.6 | 236 | 19.4 | 293 |
| No limit, spills in memory | 10.7 | 795 | 12.2 | 1,599 |

The chosen row was measured on a later commit, with clusters of half the size. Any fixed delay
doubles the resident set, which would break a limit of 256 MiB. So a thread measures the resident set
and switches to immediate purging near the limit. A node at 256 MiB is mostly in that
state, and then paid about three times the CPU. Reusing buffers across the store, the Parquet reader
and the encoder would remove the cause; that is the next thing to try.

In a soak, an index node grew from 158 to 853 MiB over 280 rebuilds, in step with its blocking I/O
threads (53 to 165). Each keeps allocator pages of the buffers that it read into. Their number is now
capped by the memory limit. The soak was not repeated with the cap.

## String ids, tombstones and the headroom

A job now reserves for its ids' pages and their two copies, a spill buffer never grows, and a segment
holds at most 2 MiB of ids beyond its entries. With ids of 16,000 bytes at 256 MiB, the peak was 251 MiB
before the last of these, and 213 MiB after it.

Tombstones belong to the catalog's snapshots, so the indexer can only make room for them. That was not
enough. With 2 million at 256 MiB:

| Headroom below the limit | Tasks shrink to | Peak, MiB |
| --- | --- | --- |
| 128 MiB | a half | 254 |
| 64 MiB | a half | 277, 279 |
| 96 MiB (chosen), segments counted at 5 times their entries | a quarter | 266 |

The guess that the threads' allocator pages were the cause was wrong: 2 threads still reached 245 MiB
in the build alone. The smaller headroom was meant to save purging, and its gain was not measured by itself.

The next guess was that recent snapshots keep replaced hash tables. They do, up to 64 of them and uncounted, but
this benchmark deletes before the node starts. The cause was GC: each round replayed the log from a checkpoint into a
state of its own, with a second copy of the ids and of their hash table, 70 MB. GC now drops the tombstones after each
entry, and a decoded checkpoint builds its table only when asked. Recent snapshots are evicted when their replaced
tombstones exceed the catalog's cache size, and the rest is counted. The two changes were measured together: from
296 MiB (6 threads, no LTO) to 211 and 221. Positions of 4 bytes in place of 8 would save another 16 MB, and were not built.

## A k-means kernel that lost

Packing and multiplying in `sgemm` is about 14% of a build. A fused kernel that packs only the
centroids and keeps the products in registers, written for the auto-vectorizer, was dropped:

| Points x dimensions x centroids | `sgemm`, ns a point | Fused |
| --- | --- | --- |
| 4,000 x 64 x 32 | 64 | 147 |
| 4,000 x 320 x 32 | 537 | 344 |
| 16,000 x 768 x 250 | 4,277 | 5,215 |

Its first form, with a loop over the tile's points, was not vectorized at all (1,020 ns in the first
row). An [8-bit kernel](build-speed.md) has since replaced it.
