# A sharded live table on one machine

**Goal.** 12,000 searches a second at a p99 under 70 ms, on 100M x 64 with six query processes of 4 cores in two zones. At 70% of the peak, a killed, restarted or paused node
should cause no refusal, and no 5 s with a p99 over 100 ms. 2% of costly searches should raise the others' p99 by at most a fifth.

**All three are missed.** `benchmarks/sharded_live.py` ran three times in a row on one table, on a virtual machine of 32 AMD EPYC cores with thin LTO. A rebuild ran throughout, and none
was published during a measured run. No answer had a deleted or repeated row, or an old snapshot. The code had the slices for costly searches, and lacked the larger cache files.

## The peak

| Run | Peak a second | Calibrated share in the trials | Wait for the host's CPUs |
| --- | --- | --- | --- |
| 1, with 45 s of warm-up on a new table | None: the p99 was 132 ms even at 23/s | 0% for the first 50 s, then up to 87% | 283 s |
| 2 | 100, at a recall of 0.973, and 0.971 for cross-modal queries | 88 to 98% | 79 s |
| 3 | 3,750. Held for 25 s, it had a p99 of 71 ms. Recall was not measured | 99.8% or more | 39 s |

- **Learning bounds the first minutes.** The p99 stayed above 70 ms in nearly every trial in which over 1% of the searches were conservative. The search for the peak also lowered the rate,
  and so the number of queries to learn from: the benchmark should learn at a fixed rate first.
- **CPU bounds the third run.** A search took 5.4 ms and 3.9 peer calls, and the query nodes were 85% busy. The goal allows 2 ms. That includes the nodes' background work, and was not profiled.

## Faults and costly searches

One run each, at 2,625 searches a second. The runs with costly searches lasted 8 s.

| | p99, ms | Refused; failed | CPU ms a search | p99 of the costly searches |
| --- | --- | --- | --- | --- |
| No event | 52 | 0; 0 | 4.9 | |
| A node is killed and restarted, and another paused | 258; 631 in the worst 5 s | 2,387; 17, as many as the paused node had errors | | |
| 2% conservative | 56 | 0; 0 | 9.0 | 2.7 s |
| 2% with `k` = 1,000 | 74 | 0; 3 | 10.9 | 6.1 s |
| 2% with a filter on the id | 307 | 482; 5 | 15.6 | 10.5 s |

The seconds of the refusals were not recorded. On four one-core nodes and 12M rows, 413 of 453 refusals came between the dead node's removal from the view and 3 s after its restart. The
likely cause is that its successors then load its shards. The failures beside costly searches were not examined.

## Rounds

On 12M x 64, a calibrated search has about 0.25 rounds after its second. A quarter of those come from its move to a stratum with a higher effort, and nearly all others from a target
of cells that has grown. Such a round lowers the priority of the cells in every opened cluster, so any owner may have new work. Only about 5% of them add clusters alone. Leaving
out the other owners there would save few calls, and was not built.

## Rooflines

Measured with C programs on one core of a busy virtual machine, on the files of a node's disk cache.

| Operation | CPU, µs | Wall time, µs |
| --- | --- | --- |
| A bare TCP exchange over loopback | 71 | |
| A read of 512 bytes from the page cache: one hot block; random blocks | 0.55; 1.1 to 1.3 | |
| The same after the files' pages were dropped, in batches of 1; 8; 64 | 52; 19; 13 | 146; 71; 56 |

A prototype measured 130 to 180 µs for a peer call, so four calls are about a tenth of a search. A search of 12M x 64 makes 292 reads: 0.35 ms from the page cache, but at least 3.7 ms
without it. **So with a page cache much smaller than the index, the reads cost more than the rest of the search,** and only fewer reads can help much. Whole searches were not timed in that state.
