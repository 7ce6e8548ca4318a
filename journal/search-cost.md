# The CPU time of a search in large tables

## Problem

A live search took 1.3 ms of CPU on 100M x 64 and 2.0 ms on 10M x 768, where the targets allow 1.0 and 2.0 ms. At 64-d,
stored-like queries had a recall of 0.98 to 0.99 and cross-modal ones 0.967. Overlays were 15% of a 768-d profile.

## Method

A throwaway program built indexes as the indexer does, with 0.2 to 1.5% more rows in overlays, and ran uniformly drawn
queries through `Search` and `Query` alone: 500 to 2,000 of each class, against brute force. The tables were 1M, 30M and
100M x 64 at effort 0.6, and 3M x 768 at 1.2 (seeds 601 to 605). Two settings on the same queries differ by about 0.001 by chance.

The machine was overloaded, so times were compared by running both variants at once on one core, or in alternating blocks of 50
queries; that repeats within 2 to 4%. *Cost* is a model of the cache lines that a search reads. It undercounts an opened cluster: one
setting had 0.94 of the cost and 0.97 of the time.

The cross-modal fifth of the traffic is 60% of the cost in both large tables.

## Why stored-like queries overshot

A level's target is at least `initial * clusters ^ exponent`. The exponents had been fitted to cross-modal queries, whose
neighbors do spread out as a table grows. At 100M rows that minimum alone was 500 cells, more than the ranks of most stored-like
queries asked for.

| 100M x 64, stored-like | Recall | Cost |
| --- | --- | --- |
| Before | 0.983 | 1 |
| No flatness at all | 0.982 | 0.89 |
| Effort 0.3 | 0.974 | 0.76 |
| **Exponents 0.2 for cells and 0.175 for clusters, in place of 0.35 and 0.3** | 0.979 | 0.74 |
| Exponents 0.1 | 0.978 | 0.70 |
| Exponents 0.1, and effort 0.4 | 0.971 | 0.62 |

The minimum is unchanged at a million rows. Exponents of 0.1 lost 0.003 on 3M x 768 for 4% of the cost, which calibration
would have made up with a higher effort for all queries.

**Wrong guess:** that the least effort of 0.6 or the flatness was the cause. Each is a small part. The least effort stays: at 0.4, queries on 30M x 64
whose nearest 30 rows were deleted fell from 0.970 to 0.962, and a table of 1M rows that calibration misjudged would have 0.949.
So stored-like recall at 100M rows is still about 0.01 above what calibration asks for.

## Each change by itself

| Change | Gain | Recall |
| --- | --- | --- |
| The smaller exponents above | Stored-like: 26% of the cost at 100M x 64, 18% at 30M, 2% at 3M x 768 | -0.004; -0.004; -0.002 |
| A round that opens most of the clusters scans only part of its cell target | Cross-modal: 13% at 100M, 11% at 30M, 1% at 3M x 768 | -0.002; -0.002; 0 |
| A novel query's bound is 1.85 deviations, not 1.7 | Costs 1% at 64-d and 4% at 768-d | +0.001; +0.002 |
| A novel query follows the effort only above 1.3, not 1 | Cross-modal at 3M x 768: 12%, measured with 1.25 | 0.976 to 0.973 |
| An overlay gets the wide bound only if its rows leave the scan space | Cross-modal at 3M x 768: 11% fewer rows refined | Unchanged |
| Prefetch of the next branch's centroids | 2 to 4% of the time at 30M x 64 | Unchanged |
| Prefetch of an overlay's entries | 3% of a cross-modal search at 768-d, which is within the noise | Unchanged |

The third round of a cross-modal search used to pick 3,000 cells from the 5,000 of its first clusters, while it opened 600 more
clusters, whose cells then displaced most of those.

An overlay records the *largest* share of a row's residual outside the scan space, for each prefix of its rows. A mean would hide three
rows of a new topic among thirty old ones, and a value for the whole overlay would let later files change the result on an older
snapshot. On real text that share is 0.04 at the median and 0.13 at the 99.9th percentile.

## A miss that the large tests had hidden

One large recall test did not end: its brute force was quadratic in a million tied rows. Once that was linear, it showed 0.947
with the old constants and 0.945 with the new, for cross-modal queries on 150,000 rows that are a million times longer than the training rows.

**Wrong guess:** that drift needed larger targets. 30% more rows scanned gained nothing. The priority `mean + bonus * radius` is
a linear form of `(mean - kth) / radius`, and holds only among similar radii. The 31,000 cells of short rows lay just below the k-th
score with a radius near 0, so they could hold no result, and took all of the target beyond the first 2,000 wide cells.
The gap of a cell with under a twentieth of the best cells' radius now counts in proportion. That test has 0.975 with 9% fewer
rows, and the other tables changed by at most 0.0004.

## What gained nothing

Most of these show the same thing: the time follows the number of cache lines that miss, and a prefetch only moves the stall.

| Option | Result at 30M x 64, unless stated |
| --- | --- |
| Non-temporal prefetch of cells; into L2 only | Equal; 14% slower for stored-like queries. Other programs shared the L3 cache, so an idle machine may differ |
| Prefetch distance of 2, 4 or 16 KiB; a far prefetch of each cell's first line | 5% slower, equal, equal; equal |
| Radii and starts prefetched later, or only the needed starts | Within 5%, in opposite directions at 64-d and 768-d |
| A longer prefetch of entries, or of whole centroids, at 768-d | Equal or slower |
| Cells kept as 16-bit values in the rounds' results, without the two `f32` lists | 0 to 3% faster, and a trait with two implementations. Not kept |
| The mean rank from 16 or 28 samples; from 200 | 1 to 17% more cost at equal recall; 1 to 8% less, before the cost of sorting them. Not kept, because queries with few samples would need other multipliers |
| The mean of the ranks' roots or squares; the bonus from 30 rows; other bonus factors | Within 5% at equal recall |

Changing the other constants of the stop rule by about a third mostly moved a search along the same curve of cost and recall.

## Together

Engine alone, on the fitted tables. The times are from both versions at once on one core, with nearly the final constants:

| | Rows scanned | Time | Recall |
| --- | --- | --- | --- |
| 30M x 64, stored-like | 19,600 to 13,400 | -21% | 0.980 to 0.975 |
| 30M x 64, cross-modal | 191,000 to 158,000 | -3% | 0.972 to 0.971 |
| 3M x 768, stored-like | 31,300 to 29,400 | -6% | 0.973 to 0.972 |
| 3M x 768, cross-modal | 262,000 to 214,000 | -23% | 0.976 to 0.972 |
| 1M x 64; 366,000 real texts | Within 2% of the cost | | 0.968; 0.965 to 0.966 |

With the final code on a table that was not fitted, 30M x 64 with seed 801, stored-like queries scan 14,300 rows in place of 20,700,
with a recall of 0.974 in place of 0.979. Cross-modal ones scan 162,000 in place of 193,000, with 0.967 in place of 0.969. On 2,000 real
text queries whose nearest 30 rows were deleted, recall was 0.963 before and after.

Live, on fresh seeds, commits b26263c and 4f23ea9 alternately, three runs each. The latter also has that day's changes of the
freshness probe and of calibration. The host's speed varied by a factor of two between runs, so **the new medians lie inside the old
ranges**, and only the counts are certain.

```sh
VLAKE_MEMORY_LIMIT=16GiB vlake-bench live --store DIR --adopt float16 --s3-latency --query-node 0-3 --query-node 4-7 \
  --index-node 8-31 --client-threads 3 --no-rebuilds --no-final-checks --warmup-seconds 2 --seconds 12 --recall-samples 600 FLAGS
# FLAGS: --rows 30000000 --file-rows 250000 --seed 801 --rate 9000 --random-deletes
#        --rows 3000000 --file-rows 50000 --dimension 768 --seed 802 --rate 4500
```

| | CPU ms a search | Rows scanned | Recall | Cross-modal |
| --- | --- | --- | --- | --- |
| 30M x 64, before | 1.49; 0.72; 1.07 | 55,400 to 56,200 | 0.982; 0.988; 0.984 | 0.969; 0.975; 0.966 |
| After | 0.90; 0.82; 0.83 | 45,300 to 45,700 | 0.987; 0.980; 0.982 | 0.955; 0.976; 0.972 |
| 3M x 768 with results deleted, before | 2.27; 1.28; 1.84 | 65,600 to 67,100 | 0.975; 0.969; 0.970 | 0.985; 0.970; 0.975 |
| After | 1.19; 1.60; 1.80 | 55,200 to 58,800 | 0.972; 0.978; 0.980 | 0.975; 0.979; 0.978 |

A tenth of each class's traffic is one query, so one neighbor of it that a build hides moves a recall by 0.01. That is the likely cause
of the 0.955: the same rows have 0.967 with uniformly drawn queries.

## What is left

A table's first generation keeps an effort of at least 1, because calibration lowers it only after 64 live queries. The live runs above had no
rebuild, and the run with 0.990 on 100M x 64 published none, so that is probably the rest of their excess. On 1M x 64, effort 1 scans 1.8 times
the rows of 0.6 for stored-like queries. Letting the monitor lower that effort was considered and not built: a table's first searches are
often for its own rows, which are easier than real queries, so the recall could then be too low until the monitor raises it again.

In a profile of 10M x 64 over HTTP, the scan kernel is 21% of an I/O thread, the rest of a round 24%, planning 28% and system calls 13%.
Allocation and copies are about 7%, and no caller has over 0.8% of that.

Cross-modal queries at 64-d reach only 0.985 with 16 times the effort, probably because of the 8-bit codes. Half of their allowed misses are
therefore not the scan's. Their recall also falls with the table's size: 0.979 at 1M rows, 0.970 at 30M and 0.965 at 100M.
