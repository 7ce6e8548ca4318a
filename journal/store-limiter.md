# One store limiter, and hedging

**Problem.** Seven [pacers](store-pacing.md) had three samplers, each with its own idle latency. Uncovered scans yielded at a queue of
20 ms and appends at 40 ms, but rebuilds only at 50 ms. None saw a 503, because the S3 client retried below them. One lost response held
a request for 30 s. Behind the new [proxy](#checks-behind-the-proxy), release 0.1.0 broke `NeverBlocked` 276 times in one round.

All figures without a binary are from `vlake-storage/tests/limiter.rs`, in simulated time.

## One window or one limit for each class

I first planned one window that the classes share by priority. On paper it fails between nodes: an index node and a query node see the
same late samples and halve alike, so they get equal shares. I did not build it. Each class has its own limit and target delay, on one
series of samples, so a lower class reaches its minimum before a higher one is touched. Two nodes on a link of 1,000 reads a second, 300 s:

| Higher class; lower class | Reads of the higher | Reads of the lower |
| --- | --- | --- |
| Search; write | 293,444 | 6,553 |
| Search; background | 283,909 | 16,088 |
| Write; background | 278,890 | 21,107 |

Within a class, first-in, first-out would put one row behind the parts of a bulk load, and smallest-first would starve the parts. In
max-min admission an item sees each larger one in flight at its own size. That replaced the separate queues for small and large writes.

## A slow store looks like a queue

This took most of the time. A store whose latency grows tenfold for good gives late samples, as a queue does. The table has the reads in
consecutive periods of 10 s after that change; about 8,000 are possible. Each row adds one change.

| Change | Reads | The write class's share against background work |
| --- | --- | --- |
| One late sample halves the limit; the idle latency drifts by 1 ms at the minimum | Under 600 for all of 130 s | |
| Two late samples in a row halve it | Over 3,000 after 70 s | 93% |
| The drift is a sixteenth of the idle latency (rejected) | Over 6,000 after 20 s | 54% |
| It is 10 ms if the delay exceeds every target (rejected) | Between 200 and 6,000 throughout | 93% |
| The idle latency falls by a quarter of the difference, not at once | Over 6,000 after 60 s | 93% |
| Each class has its own drift, plus a quarter of the difference between two samples (chosen) | Searches: about 7,800 after 25 s | 93% |

The fourth row failed because one very fast sample reset the idle latency. It also let a rebuild accept a constant delay of 200 ms
within seconds, which `rebuild_keeps_few_reads_in_flight_while_the_store_is_congested` rightly forbids. A queue changes slowly and a slow
store's latency is noisy, so the variation tells them apart.

I then blamed the limiter for a rebuild that still missed its 120 s on such a store. A trace showed a limit of 17 MiB with 4 MiB in use: a
job fetched only 4 files at once. With 32, the rebuild takes 98 s in place of 110 to 121 s.

## Throttling

A store passes 1,000 requests a second and answers 503 to the rest. After a decrease, the limit first returned to whatever had completed
in one interval. That doubled it straight back, and 20% of the requests were throttled. TCP's slow-start threshold keeps that under 10%.

All classes at first yielded when an eighth of the requests were throttled. Behind the proxy, which throttles a fifth at any rate, searches
then fell to their minimum, and a cold one took 3.4 s. The threshold now follows the order of the classes, and counts decay over intervals.

## Hedging

A token budget for hedges was the plan. It cannot serve both cases: when all connections are lost at once, every request needs a hedge,
and in a congested store none should get one. RACK's rule does: a request counts as lost when a similar one that started later has
completed. Without that evidence one probe goes out at a time. After a silent outage of 10 s, 500 requests all end within a second, for
fewer than 100 extra requests. With S3 latency, under 2% of the requests are hedged.

- **Progress.** A read of unknown size, such as a model, may take minutes. The store reports arriving bytes through a task-local, which
  keeps it out of the `Store` trait. The progress of a request body cannot be seen through `object_store`, so puts go in parts of 8 MiB.
- **Parts** had been hidden inside the S3 backend. They are now requests of the trait, so they are limited and hedged, and injected
  latency applies to each.
- **Listings** are now sorted, so a hedge can continue after the last path.
- **Tests that pause a request** to force a race stopped working, because the hedge passed the pause. `Fault::Hold` reports progress.

## Absent objects

A HEAD response has no body, so it cannot tell `NoSuchKey` from `NoSuchBucket`. `head` therefore reads the first byte. A directory store
compares the inode of `_staging` after each call. The root's own inode would miss a root that was emptied.

`object_store` fails a page of a listing on one invalid key, and offers no hook. Signing the request here would have duplicated its
endpoint logic, so a layer below the client parses the response and hands it an empty page.

## Checks behind the proxy

All on a machine that other work overloaded two to three times. 12 ingest nodes and 600 clients appended bodies of 1.07 MB through
200 Mbit/s for 15 s, one run each. Each row from the third on adds a change.

| Version | Accepted | Of those, over 3 s | 503 |
| --- | --- | --- | --- |
| Release 0.1.0, which has no deadline | 292 | 84 | 0 |
| The limiter as first landed | 2 | 0 | 185 |
| No hedge of an upload on a congested store; an initial limit of 9 MiB in place of 16; the proxy drops abandoned requests | 222 | 0 | 96 |
| An initial limit of 4.5 MiB (two runs) | 232; 199 | 0; 3 | 47; 111 |

**The second row was a congestion collapse that hedging caused.** No upload had completed, so there was no latency to go by, and each was
probed twice. The deadline then cancelled all three copies, so none ever completed. The proxy made it worse by delivering cancelled
requests. My simulated tests had missed it because they began with one node and a link that the initial limit did not fill.

About 50 appends of the first second still fail, which is the initial limit of all nodes. Admission by the committer does not hold them
back. A limit below one write, as a pause between writes, would be next.

The history check with `--store-proxy --seed 1 --latency-limit-seconds 3 -- --small-thresholds` gave no wrong answer with the limiter.

| Version | Link | Violations of `NeverBlocked` |
| --- | --- | --- |
| Release 0.1.0 | Unlimited | 276 |
| The limiter as first landed | Unlimited | 1: the cold search under throttling |
| With the changes above | Unlimited | 1: a GC round, whose put of a marker was not hedged, and failed after the retry timeout had passed |
| With the changes above | 200 Mbit/s | 20: calls of up to 5.9 s, or 503 at the deadline, most of them around the restart of a node |

Markers are now hedged, and the retry timeout starts at the first failure. The check was not repeated after that. The last row is not
explained: the machine was overloaded, and the link's use was not recorded.

## Which uploads are not hedged

The first rule held back the hedge of an upload whenever the class's limit had just fallen. A lost response lowers the limit too, so two of
them delayed a put of 9 MiB for up to 25 s. The rule now asks whether the latest sample was late, which a full link causes and a lost
response does not, and that put takes under 4 s again. The runs behind the proxy above were not repeated with this rule.

## The slow builder was not the limiter's fault

The simulator's builder with ten times the latency took 80 to over 120 s, against its limit of 120 s, and failed on 2 of 8 seeds. **Wrong guesses:** a
threshold that follows the samples' jitter changed nothing, and neither did switching off both congestion signals (104 to 118 s). The node had
memory for one large task, and each rebuild task and each fold reserved all of it, so they took turns. Reserving by the table's size for
rebuild tasks alone gave 82 to 104 s, and for both 62 to 87 s. One seed of the eight still fails, because its first build is abandoned early.

## The classes and their limits

Commits and freshness probes wait in the same queues of the store and the network as bulk transfers do. So each node has one limiter,
which bounds the bytes that each class of requests has in flight. A request also counts as 128 KiB, or as 1 MiB if it reads content for a
search or for background work.

| Class | Requests | Target queue, ms | Late or throttled, % | Minimum, MiB | Maximum, MiB |
| --- | --- | --- | --- | --- | --- |
| `commit` | Commits, freshness probes and heartbeats, which never wait | | | | |
| `search` | Reads that a search waits for | 80 | 50 | 4 | 4,096 |
| `write` | Appends, the validation of registered files, and deltas | 40 | 25 | 1 | 1,024 |
| `background` | Rebuilds, folds, shard loads and `exact` searches | 20 | 8 | 4 | 512 |

Each limit follows AIMD (additive increase, multiplicative decrease). While a limited class has work, the node times a small request
every 100 ms, and takes what exceeds the idle latency as the queue. A class halves its limit when that queue stays above its target, and
when more than the given share of its requests, or of a higher class's, are throttled with 503 or take over 0.5 s. Because a lower class yields
at a shorter queue, the order also holds between nodes. A small request never waits for the large ones of its class.

## One slow server among many

A build of a billion rows ran on a store of several servers, and one was slow. The background limit grew to its maximum while 30 to 90% of the reads timed out. The latency samples went to
another server, and late background reads were no signal. A slow server also completes few requests, so it has a small share of the signals while it has nearly all requests in flight. And
each of those counted as lost, because later ones completed, so it was hedged every second.

`slow_server_of_a_store_is_not_flooded_with_background_reads_and_their_hedges` simulates that. The slow server allows 76,800 reads in the measured 120 s. Each row adds one change.

| Change | Reads | The slow server's queue at the end, s |
| --- | --- | --- |
| None | 1,701 | 5,032 |
| The limit falls while half of the cost in flight is older than 2 s, and such reads get one hedge and then only probes | 21,761 | 107 |
| Those probes go out about once a second | 22,300 | 60 |
| In place of that rule for hedges, at most 16 unanswered ones; and for 30 s after a stall, the limit grows by one read with each update (chosen) | 46,114 | 5.8 |

**Wrong guess:** that lowering the limit would do. It grew from its minimum to its maximum in less than the 2 s that a stall takes to show, and each read got four hedges in that time. The two parts of the last
row were not measured apart, and none of this has run on real machines yet.
