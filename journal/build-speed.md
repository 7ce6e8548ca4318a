# A faster build

## Problem

A row cost 4.6 µs of CPU at 64 dimensions and 24 µs at 768, about 14 times the roofline. The profile
was flat: each row was scored, rotated and quantized by itself, with allocations and a horizontal
reduction for each centroid.

## One kernel for all products

Assignment, k-means and the projection all multiply many rows by many others. Three layouts were
considered:

| SIMD lanes hold | Why, or why not |
| --- | --- |
| Dimensions (before) | At 64 dimensions, the reduction costs more than the product |
| Centroids | Needs a second copy of the model, and a horizontal search for the best score |
| Rows (chosen) | The model is used as it is, the search is a vertical compare, and k-means packs its points once |

Both operands have 8 bits, which is twice the rate of the earlier 16 x 8 bits and four times that of
`sgemm`. A centroid was already defined as its 8-bit form, and the rounding of a point moves the
difference of two scores in proportion to the centroids' distance, so it matters only between ties.
[Search quality](cluster-quality.md) did not change. Rows of a batch are sorted by branch, so that
they share its centroids. A batch has four rows for each branch, if memory allows.

The projection multiplies an entry's 8-bit code exactly. Only rows that keep their fine code take the
16-bit path.

## Steps

CPU seconds of a rebuild on 8 threads, with cells of 80 rows. Other work on the machine changed a
figure by up to 30%, so the small steps show only in the profile.

| Change | 10M x 64 | 1M x 768 |
| --- | --- | --- |
| Before | 46.2, 46.5 | 23.8, 32.0 |
| Panels, with the top-4 selection left to the auto-vectorizer; bulk appends, 64-bit sort keys, prefetching | 32.6 to 38.0 | 12.1 to 18.6 |
| The selection as a kernel | 23.8 | 11.9, 12.5 |
| A Hadamard kernel, scan codes from compare masks, k-means sums updated only for moved points | 22.9, 30.8 | 11.7, 12.9 |
| Then: [cells of 32 rows](small-cells.md) and [refined clusters](cluster-quality.md) | 31.4 to 32.2 | |

The wrong guess, twice, was that arrays of 16 floats would vectorize. The selection stayed scalar and
took 26% of the profile, more than the products. The rotation's in-lane stages had compiled to 128-bit
horizontal adds; a kernel took the rotation from 8% to about 3% at 64 dimensions, and from 14% to
about 5% at 768. That last step's gain is smaller than the noise of the totals.

Writing a spill's blocks while the next are encoded took the assign step of 10M x 64 at 512 MiB from
2.35 s to 2.02 s. It was out for a few commits, because it shifted the simulator's schedules until none
of the fixed seeds reached a fenced write. The simulator now has a fault that causes those.

## A million files of three rows

The run that never ended was not in the build. The benchmark generated a chunk of 1,000 rows for each
file, which took 170 s, and registration took 60 s more. The build itself took 52 s and 211 CPU
seconds, most of them in changes of threads. With small files sharing a job, it took 40 s and 146 CPU
seconds at 256 MiB. What remains is one blocking read for each file, in each of two passes.

## Fewer, larger tasks under a memory limit

At 512 MiB, four tasks write so many spills that 10M x 768 needs a merge pass. Three tasks avoid it and
save 16% of the CPU, but the build took the same 82 s, because fewer cores were busy. On 10M x 64,
four tasks took 5.7 and 5.9 s, three took 6.7 and 6.8 s, and two took 5.9 and 6.5 s. Four stayed.

## Training on many machines

Training steps had 16 tasks at any size. On a billion rows and 40 index nodes, a round took over two
minutes with 30 nodes idle. There is now a task for every 262,144 sampled points, 244 at that size.
That run was not repeated.

## Barriers and changes of threads

At 512 MiB, 17% of the profile was the kernel's scheduler. Each segment took two writes, and each small read of a
spill a job of its own, all on other threads. Segments are now written a megabyte at a time, and reads of up to
512 KiB are parsed in the task that made them. The scheduler's share fell to 12%.

With several processes, a waiting node polled at doubling intervals, and so began the next step up to twice as late.
The factor is now 1.2, a lost claim refreshes the queue, and a busy node leaves a step's last tasks to the others.

10M x 64, seconds. The first pair of changes affects all rows and the second only the processes; they were not
timed apart.

| | Before | After |
| --- | --- | --- |
| 6 cores of a loaded machine, 512 MiB | 7.7, 8.8 | 7.1, 6.2 |
| The same, 6 processes | 8.6, 7.1 | 7.3, 5.7 |
| 8 cores of an idle machine, 512 MiB, 6 builds | 5.6 to 6.8 | 6.3 to 8.1 |
| The same, no limit | 5.3 to 5.7 | 5.7 to 6.3 |
| The same, 8 processes | 4.8 to 5.9 | 4.7 to 6.6 |
| Their cores' busy share | 80 to 89% | 88 to 92% |

Only the busy share improved on the idle machine. Its pair of commits also differs by other changes, and there a
single process got about 10% slower, mostly in `assign`, which these changes hardly touch. On one core it did not
(34 to 37 s, and 33 to 37). That was not explained.

The profile is otherwise flat: no function exceeds 10%. In a process's first build, up to 17% is the kernel
zeroing new pages, which may be why first builds are the slowest.

## Routing through groups

With 500,000 clusters of 64 dimensions, a row was compared with 707 branches and all 4,242 clusters of six of them, in both passes. That was most of the CPU time of a build of a billion rows.
The times are µs a row in memory, on a model that was trained on 16 rows a cluster, with a cell map of random codes and the real size. The machine was busy, and the first line's second figure ranged from 18.8 to 22.5.

| Change | Training pass | Real pass |
| --- | --- | --- |
| None | 9.6 | 18.8 |
| Centroids in the lanes, and sorted lists of keys; 20 groups of 12 branches | 9.2 | 11.5 |
| Batches of 11,000 rows in place of 2,800 | 7.6 | 10.9 |
| The two beams selected from all scores of a row, in place of sorted lists | 7.3 | 9.5 |
| The scores of a tile written before any is compared | 6.6 | 9.1 |
| The same code with six whole branches | 10.0 | 13.5 |

Each of a row's 8 candidates is on average as near as before: 0.2726 to 0.4304 in squared distance, against 0.2727 to 0.4305. Trees below 340 clusters a branch keep whole branches. In three
comparisons on such trees, all entries and segments had the same bytes as before. A batch of 1,000 rows, as in a delta, takes 13.7 µs a row.

**Wrong guess:** that 2.7 times fewer centroids would take 2.7 times less time. Inserting into a list of 20 cost more than the products that it saved, and a fused loop over 16 scores compiled to
partial stores that stalled the next load. Storing each row's candidates for the second pass would save about 6 µs more, for 32 bytes a row. It was [built later](kept-routes.md).

## Roofline

AVX2 multiplies 32 pairs of bytes a cycle, and the kernel reached 72 a nanosecond beside a busy sibling thread. The shares are from profiles at 512 MiB, before the changes below.

| Work | 2M x 64: products a row | Share, % | 500k x 768: products a row | Share, % |
| --- | --- | --- | --- | --- |
| Training pass: transform and routing | 14,000 | 8 | 90,000 | 8 |
| Cell map: projection and 6 iterations | 24,000 | 9 | 367,000 | 11 |
| Real pass: transform, routing, projection and 500 cell codes | 14,000 | 23 | 336,000 | 19 |
| Ground truth of 512 queries | 33,000 | 10 | 393,000 | 10 |
| Segments: projection, 4 iterations and codes | 16,000 | 13 | 327,000 | 13 |
| Reads, writes, copies, changes of threads, the model and the calibration | | 37 | | 39 |
| All products at the kernel's rate; the whole build, µs a row | 1.4; 10 | | 21; 72 | |

Twice the peer's speed allows 7.5 and 33 µs a row. A fast transposition into panels, an unrolled Hadamard kernel, one search for the best of all cells, and fewer and larger reads
saved 4 to 23% of the CPU time at 64 dimensions and 10 to 16% at 768, in three simultaneous pairs each, and 6% at 8M x 64. They were not timed apart. The store's reads fell from 20,000 to 13,100, and from 31,400 to 13,900.

The profile is flat apart from the products: no other function exceeds 6%. What could close the gap at 768 dimensions, by estimate:

| Idea | Saves, % |
| --- | --- |
| Keep the first pass's candidates and coordinates for the second | 10 |
| Axes of 5 bits for the two projections that only choose cells, so that AVX2 can add products in 16 bits | 4 |
| Entries that refer to the bytes of a read, in place of three copies | 4 |
| Read no ids in the training pass, and align a job's reads with the checksums' blocks | 3 |
