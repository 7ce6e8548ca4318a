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

## Probes starve commits on MinIO

One append on 250M rows had taken 21 s. In a rehearsal it took 20 s, which was the length of the search load: it could not
succeed at all. A distributed MinIO takes a read lock for each GET, also of an absent key, and gives writers no priority. The
probes of the next log entry overlap without a gap, and a writer that fails tries again only after 250 ms or more.

| Option | Verdict |
| --- | --- |
| Probe with a listing, which takes no lock | 12 times the price on S3, and MinIO walks every drive |
| Probe another key than the one that is written | Whatever key proves a commit must be written by it |
| Switch to pausing after slow puts | A brownout of S3 would switch it on, and a pause costs S3 a write's 150 ms tail |
| Pause the probes during a put, on every endpoint that is not Amazon's | Chosen. The pause is a hint with a timeout, so freshness does not depend on it |

It took four more steps. Each failure showed only with dozens of machines.

1. With the pause alone, 4 nodes: appends p50 171 ms, but up to 1.3 s, because the committer waited only 30 ms for the probes
   in flight. It waits 80 ms now, and renews the pause while its put is pending.
2. With 40 index nodes, appends took up to 45 s. Every standby collector ran a GC round in the same second, their
   forwarded commits timed out, and 40 direct committers raced: 1,121 retries for 123 entries. Each further standby now runs a
   quarter as many rounds.
3. One log key stayed unwritable for 50 s with no search load. The guess is that MinIO keeps the lock of a cancelled request,
   and the read-ahead cancels reads of future entries. Such requests now run to completion. The guess was not confirmed.
   After steps 2 and 3, on 72 nodes: appends p50 176 ms at 2,000 searches/s, and 426 ms at 10,000.
4. During a rebuild, commits stopped for minutes. MinIO listed 150 read locks on the next entry. A pause outlasted the 60 ms
   timeout of a probe through a peer, so all 72 nodes queued 16 direct probes each, and released them together when the pause
   was renewed. On such a store a node now waits 860 ms for its peer, and has at most 5 probes in flight.

A bulk load through 40 ingest nodes still collapses into direct commits: 4 of 40 loaders gave up after 120 s of retries, and
had to be run again. That was before steps 2 to 4, and [its cause](commit-forwarding.md) is the 1 s timeout of a forwarded commit.

With all four steps, 67 nodes and 36M rows at 10,000 searches/s: appends p50 166 ms and at most 250 ms; with rebuilds back to
back, p50 317 ms and at most 5.5 s, and none failed.

## What a search does while it waits

A trace of each search on one core, with S3 latency and the live writes, split its latency into three parts:

| Load | Start queue, p50 / p99 ms | Probe | After the probe | Searches repeated |
| --- | --- | --- | --- | --- |
| 76% | 0 / 20 | 16 / 47 | 0 / 0.5 | 5.0% |
| 94% | 6 / 104 | 17 / 57 | 0 / 0.6 | 5.4% |

**Wrong guess:** that the repeats after a delete or a delta set the tail. They cost about 4% of the CPU. On a busy node the tail was the
queue, and the probe was added to it, because a search requested its probe only when its turn had come. Any probe that starts after
the arrival is valid, so it is now requested at the arrival. A search that has queued for longer than its probe needs no speculation.

2M x 64 on two saturated cores, old and new alternately, three runs of 12 s at each rate. Recall was 0.967 to 0.991.

| Offered a second | p50 ms, before; after | p99 ms, before | After | Answered a second, before; after |
| --- | --- | --- | --- | --- |
| 7,000 | 39; 25 | 142, 105, 112 | 130, 83, 126 | 5,495 to 5,867; 5,911 to 6,245 |
| 8,500 | 40; 26 | 140, 150, 130 | 113, 92, 78 | 5,980 to 6,312; 5,133 to 5,932 |
| 14,000 | 41; 26 | 97, 104, 92 | 72, 62, 118 | 5,131 to 5,562; 3,866 to 5,966 |

The rate did not change beyond its noise. In runs this short, the p99 includes the first backlog, which may reach 150 ms.

The same commit starts a repeat when the head moves, not when the probe ends. That saves the shorter of the two, 20 ms in
`search_that_a_delete_outdates_is_repeated_while_the_probe_is_in_flight`. It matters with fan-out, and was not timed there by itself.

| Option that was not built | Reason |
| --- | --- |
| Keep an answer across a delete that hits none of its rows | The stop rule sees every tombstone that it meets, so the result would differ from a pinned repeat |
| Send the entry before its put, and search the tentative snapshot | It gains only if an entry is visible early in its put, as the injected latency has it. If it appears late, the probes prove the old snapshot and the work is lost |
| Answer from the snapshot that the probe proved, although the head has moved since | It saves only the searches that meet an announcement in a probe's return trip, and conflicts with the early repeat |
| Probe entry N+2 during the pause for N+1 | The slowest searches are the repeated ones, whose probe is already hidden |

## Probes on a slow store

After a fixed 60 ms, every node gave up on its probing peer and read the store, so a store that slowed down got twice the probes. The
timeout, the interval and the hedge delay now follow a running median of the probes' durations. A mean was not tried, because one hung
probe would then space the next twenty. In the simulated test, 12 nodes send under half as many probes at 80 ms as at 10 ms.

The pause for MinIO is gone: see [key locks](key-locks.md).

## Single file records

`rescore` and `columns` need a file's record, which cost a chunk of 1.1 MB once the file list exceeded the cache. The path table, which
is cached anyway, now has the byte range and the checksum of each 32 records, for 1 KB a chunk. A directory inside the chunk would have
cost a second read. Smaller tables still read whole chunks, because one read then serves all later results.

## Probes beside commits

On [15 machines](scale-run.md#100m-rows-on-15-machines), the probe set the p99 of the searches. An entry is visible about 20 ms before its put returns and the committer announces it, and at three commits a second
a tenth of the searches arrive in such a window. Their probe reads the entry, and then waited for five more requests, which look for later entries, before it applied it. All probes that started meanwhile
asked for the same entry again. It is now applied at once, so the next probe asks for the entry behind it, and its miss serves all waiting searches.

| p99 of the wait in simulated time, with S3 latency | No commits | An append in each 300 ms, before | After |
| --- | --- | --- | --- |
| 2 nodes, which all probe the store | 24 ms | 46 ms | 40 ms |
| 12 nodes, of which 4 do | 23 ms | 42 ms | 35 ms |

The check of the log's end, once a second, is now renewed by one probe before it expires. Before, every probe made it until the first one had finished. That gained nothing in this simulation.
It matters where a `HEAD` of an existing object is slower than a miss, as in the benchmark's store.

Not built: announcing an entry before its put, so that nodes probe it and its successor together. The wait could then fall to that of one read of the entry, about 10 ms less.

## The intervals and timeouts as built

Waiting queries share these probes. Overlapping probes start at least 5 ms apart, and one that is
unanswered after 20 ms is repeated. Until one succeeds, that delay doubles, up to 500 ms. A committer
announces each entry to its peers, so a probe rarely finds one.

If the store takes over 2 ms to answer, only one query node in 16, and at least 4, probe it. The others
send their probes to one of those, and go to the store if it has not answered in 60 ms. A node that
reaches neither answers 503. These intervals and timeouts grow with the median duration of a probe, so a
store that is slow or throttling gets fewer requests.

A probe times out after 30 s, but a load of the log that it started continues, and later probes wait for it.
Meanwhile that table answers 503, and the node indexes the others.
