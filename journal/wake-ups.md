# What a peer call costs, and matrices that are not in a cache

**Problem.** A peer call takes about 300 µs [against a floor of 71](call-batches.md), with a flat profile. [Batches](call-batches.md) join only the calls between two nodes. At 100 searches a second on each of 50 nodes
they are nearly empty, although each node gets 2,400 calls a second.

## Half of the cost is the wake-up

20M x 64 on 16 processes of 4 threads, without audits, took 3.2 to 4.3 ms a search at 800 a second. On a saturated machine, where each wake-up finds several frames, an answered search took 2.1 to 2.3 ms.
Task switches and the wake-up inside `writev` were 14% of a profile at 400 a second. My reading of the rest is still cache misses after each wake-up.

**Short runs overstate the calls of a search.** The audits made about 1,300 calls a second with 2 threads a node, and 3,000 with 8, so 300 searches a second showed 21 calls each in place of 11. Their budget counts
the jobs on the compute pool and not the calls. That was left: one task runs all audits, and charging its calls could only make them rarer.

## A tick for all sockets

An I/O thread that runs out of work first sleeps until the next tick, so that it finds the frames of several peers at once. The commit "Try a tick before an I/O thread parks" has it, and the next one removes it.

These are CPU ms a search of the same 16 processes on 32 Zen 3 cores, in single runs of 6 s. The host took more time from that machine than it ran, so the latencies were noise.

| Threads a node | Variant | 1,500 searches/s | 3,000 searches/s |
| --- | --- | --- | --- |
| 4 | No tick, two runs | 6.31; 7.02 | 4.74; 4.59 |
| | 0.5 ms | 6.07 | 4.53 |
| | 1.5 ms | 6.31 | 3.90 |
| | 1.5 ms, and only one thread sleeps | 5.92 | 3.99 |
| | 1.5 ms inside `epoll_wait`, by a preloaded library | 5.54 | 3.74 |
| 1 | No tick; some searches were refused | 4.20 | 2.81 |
| | 1.5 ms | 3.26 | 2.34 |

At 3,000 a second a node gets 2,200 calls a second, as on 4 billion rows, and the tick saves 16%. It saved nothing at 550 calls a second, or on saturated cores. **It was not kept:** it adds a computed 3 ms to a
search's four messages, it delays commits and probes too, and no run had a machine on which the p99 meant anything.

**Wrong guess:** that the tick would give the whole factor of two. One thread with the tick does, but a part of that is its smaller audit budget. With four, the runtime wakes further threads whenever a poll returns
several sockets, which is the likely reason. So the next thing to try is one task that polls all peer sockets through an `epoll` of its own, runs the short rounds itself, and spawns tasks only beyond a time budget.

## The products of a search at 768 dimensions

`multiply_rows` had [13% of a calibrated search](time-budget-768.md) on Zen 3, and 3.6% on a machine with AVX-512. A search multiplies its query with the projection, the whitening of its class, the centroids of its branches and
the uncovered rows. Those are a computed 2 MB, which the scans evict between two searches. The kernel reads several rows at once, and the processor does not take such short streams for one long one. The AVX-512 kernel
prefetched the next rows, and the AVX2 kernel did not. It now does.

GB/s of the AVX2 kernel on one Zen 5 core, at random offsets in 400 MiB, in three alternating runs. The products are the same.

| Matrix | Before | After |
| --- | --- | --- |
| 72 x 768, the centroids of a branch | 5.3 to 5.4 | 10.0 to 10.5 |
| 384 x 768, the projection | 5.4 to 5.6 | 12.5 to 14.6 |
| 200 x 256 | 8.3 to 8.7 | 10.5 to 11.1 |
| 800 x 64, which has no prefetch | 9.6 to 10.0 | 9.4 to 11.2 |

From the cache both have about 40 GB/s. The gain would be 6 to 8% of that search; whole searches were not timed.

The reads of the disk cache were 9 to 17% of a stored-like search, spread over the system call, the page cache's lookup, its copy and the checksum. No part has over 3%, so only fewer reads help, as with
[two scan bits](scan-bits.md). The 4.7 KB of a request are no bound: TLS had about 1%.
