# Freshness probes that stay cheap

## Problem

Each query needs a store read that starts after it arrives. On a directory that read must cost almost nothing,
even for a client that sends one query at a time. On S3 it takes 10 ms, 30 ms at p99, is billed, and one key
serves about 5,500 reads a second.

## Options

| Option | Result |
| --- | --- |
| A probe for each query | Grows with the query rate: 2,000 a second is $2,070 a month. |
| One probe in flight, shared | A query waits for the rest of the current probe and then for its own, and one slow probe delays all. Not built. |
| A fixed minimum interval | Timers tick in milliseconds, which caps a closed-loop client at 1,000 queries a second on a directory. Not built. |
| Overlapping probes, spaced only while one is in flight | Chosen. A test holds it between 100 and 230 reads a second at 1,000 and at 20,000 queries a second. |

The caller polls the first probe itself, and starts a task only if the probe blocks. A directory answers a miss
without blocking, so a fresh head costs 3 µs there and no thread handoff. On tmpfs the store cannot do that.

200 nodes at 200 probes a second would be 40,000 reads of one key. So on a slow store most nodes send their probe
to a peer. That is as safe, because the peer's probe starts after the call arrives. With 64 nodes and 2,000 queries
a second, 2,580 probes a second went to peers, and the store saw 666.

## A related wait

A result names its data file, and results are spread over all files. Looking up a whole record for each would keep
the whole file list in every node's memory, so paths have their own compressed chunks. At first they were loaded on
demand and one after the other, which put up to `k` store reads in series on a new node's queries. Query nodes now
prefetch them, and a result's lookups run together. The gain of that change was not measured by itself.
