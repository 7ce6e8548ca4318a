# A benchmark for billions of rows on small machines

**Problem.** The largest run had a billion rows. Its build mostly waited for MinIO, which delivered 1 to 2 GB/s on 64 machines, and it took several manual
steps, of which five loaders and four nodes had to be repeated. The available machines have about 20 GB of free disk each. 4 billion x 64 has 512 GB of
float16 data files, and its build needs an estimated 1.4 TB more.

## The store

| Option | Verdict |
| --- | --- |
| MinIO on more machines | Not tried again. It also takes vlake's code path for servers with key locks, which Amazon S3 does not |
| A store inside the node, behind a flag | No network cost, but the product would not be the one that users run |
| `s3s`, a library for S3 servers | Not built. It models the whole API, and vlake sends eight kinds of request. They take 400 lines on axum and quick-xml |
| Whole objects on the host of their key's hash | The plan of the study. A merged spill has up to 8 GiB, so three on one host fill its disk. A listing would also call every host, and index nodes list their claims at each poll |
| Records on a few hosts, and the parts of large objects as chunks on many | Chosen. Chunks of 8 MiB fill the disks evenly, a listing calls only the record hosts, and bulk traffic does not delay the log. A read of a large object takes two round trips |

Records are in redb, whose commit syncs. Concurrent changes share one transaction. A chunk is synced before its record is written. A part's ETag is its MD5,
because vlake hedges parts only then. An abort after an attempted completion deletes no chunk: that completion may have failed after its record was stored.

## Generated files

Uncompressed PLAIN pages have the same headers in all files of one row count. So the gateway writes the first file with the Parquet library, finds its pages
in the offset index, and serves every other file as those bytes with other values. No Thrift is written by hand. A test compares ranges with a file that the
library has written.

A prototype measured the generator at 750,000 rows a second and core at 64 dimensions, and 55,000 at 768. An index node builds 100,000 to 270,000 at 64.

vlake checks each block against the checksum from its registration, so two machines must generate the same bits. Their matrix kernels are chosen at run time.
Each host therefore publishes the hash of the first file, and a difference stops the run at once.

**Wrong guess: single rows are cheap.** Rescoring reads a block of 256 KiB, which is three chunks of the generator. In the first rehearsal, the gateway of the node that
measures the query classes took 229 s of CPU time in 460 s, more than any node, and the others 31 to 43 s. It now generates at the lowest priority.

## Coordination

The earlier script had eight steps, each started on all hosts from outside. Now each host runs one command, and follows the plan of its role. They share only
data, through objects in the store: each host's start, the sampled queries, the claims and outputs of the brute-force tasks, and the end. A host that has lost power runs the
same command again. A task whose host is gone is claimed again after twice a task's time.

Under Zipf traffic, 300 sampled answers are only about 200 distinct queries, and the most popular one is a tenth of them. So a phase draws samples until it has 300
distinct queries of each class, and both means must reach 0.95.

The check of the writes reads rows by id. The row check of `live` falls back to an exact search after a miss, which would read 512 GB through one node.

No rehearsal is among the tests: its nodes miss deadlines on a busy machine. The tests cover the store's contract and restart, the generated bytes, the merge of the
ground truth, the selection of samples and the check of the writes.

## What the rehearsals showed

All ran as 12 hosts on 3 cores of a busy machine, so their latencies say nothing.

| Rehearsal | Result |
| --- | --- |
| 1M rows; a query host, the log's host and a chunk host are killed and restarted; a query and an index host are killed for good | No wrong answer and no lost write. 14 of 4,531 searches failed; the first errors name the log, whose host was down for 2 s. Recall 0.97 to 0.98 |
| 2M rows that grow by 1,000 a second, with a rebuild, on saturated cores | **Stopped after 8 minutes without a publication.** The new generation was loaded and calibrated after 166 s, and the rest of the time went into measuring the query classes on it. The table had meanwhile grown by 5%, so all searches were conservative, and took the CPU from that measurement |
| The same table as in the first, in a second run with a rebuild | Published after about 30 s, with nothing refused or failed. Recall 0.97 to 0.99 |

A first build of 8M x 64 held at most 350 bytes a row on the chunk hosts, 2.8 times its index. Three hosts were within 2% of their mean.

A killed process keeps its page cache, so no rehearsal has tested the syncs.

## 200 nodes as processes

`vlake-bench live` with one `--query-node` for each, `VLAKE_THREADS=1`, `VLAKE_MEMORY_LIMIT=256MiB`, 2M x 64 in a directory store, and 10 searches a second. All nodes shared 3 cores
and started at once.

| Nodes | Result |
| --- | --- |
| 25 | It serves. A node gets 22 pings and 3 announcements a second, and a conservative search takes 41 peer calls. The nodes take 2.3 cores, and in five that were profiled, the allocator's thread took 36% |
| 75 | The cores are saturated, and 33 searches of the warm-up got no answer |
| 200 | Not all nodes were ready after 200 s. No search was sent |

So these cores cannot judge 200 nodes. The failed runs did show two costs that grow with the square of the nodes. Both were [fixed later](store-proofs.md).

- **Each pair of nodes runs its own proof of the shared store,** which takes five requests, three of them writes. A proof that times out leaves its object, and is repeated. After these runs
  the store had 30,697 such objects. A simultaneous start of 120 nodes can need 14,280 proofs, so the benchmark starts its nodes 200 ms apart. One challenge for each process, with one response for each peer, would still be quadratic. Accepting
  a peer that a proven peer has proven would not.
- **Every node deletes every leftover.** 25 new nodes on that store sent 418 deletes and 102 listings a second, where they send none and 9 on a clean one.

## The question that is left for more machines

One machine can show counts, but not whether a search that waits for the slowest of 16 to 36 owners, on uneven machines with real disks and links, stays under 100 ms at p99. Three
sizes are unmeasured too: the clusters that a calibrated cross-modal search opens among 2 million, the time that `calibrate` takes there, and the peak size of a large build's scratch objects.

## 100M rows on 15 machines

Its question: which rates do the machines' links, disks and cores give in each step? One machine has no links between its hosts, and the size of the billion-row cluster follows from
those rates. The machines were virtual, with AMD EPYC cores, and their traffic went through tunnels that use those cores. A round trip took 1.5 ms, and 7 ms at p99. Four query nodes
of 8 cores in two zones held the index in RAM, and four index nodes had 4 cores each. The code was `cd05b5c6`, and the seed 7301.

The first build took 190 s, and `calibrate` 28 s for 40,000 queries. No answer was wrong, and no write was lost. Recall was 0.976 to 0.984, and 0.968 to 0.979 for cross-modal queries.

| Phase of 30 s | Searches/s | p50, ms | p99, ms | Worst 5 s | Refused | CPU ms a search |
| --- | --- | --- | --- | --- | --- | --- |
| Cold | 2,000 | 30 | 126 | 204 | 0 | 1.9 |
| Steady | 2,000; 4,000 | 25; 26 | 91; 88 | 107; 112 | 0 | 2.1; 1.5 |
| | 7,000 | 29 | 139 | 230 | 1.1%, by the peer limit | 1.4 |
| Five, during a rebuild | 2,000 | 24 to 31 | 83 to 95 | 100 to 132 | 0 | 2.1 to 2.4 |
| Three, while the nodes load and swap | 2,000 | 27; 50; 87 | 135; 229; 494 | 549 | 0 | 2.7 to 4.5 |

**Wrong guess: the owners set the tail.** The slow searches waited for the freshness probe, and their rounds took 7 to 15 ms. No second had a p99 under 58 ms, where
[a simulation](catalog-freshness.md#probes-beside-commits) of the same store has 46 ms. During the swap, the probes of 41% of the searches took 200 ms, and the commits took 100 ms longer too, so the log's host
itself was slow. It waited for its physical host's CPUs longer than it ran. Two changes to the benchmark followed:

- The injected S3 latency now includes the request's real duration, as S3's own figure includes the network. It had been added to it.
- The log's host keeps its records in RAM. The guess is that its syncs shared a physical disk with the nodes that were filling their caches.

## 1 billion rows

The question is the one above: with 14 owners in each zone, does a search stay under 100 ms at 10,000 a second, through a rebuild and a destroyed node, and what do `calibrate` and a swap take among
500,000 clusters? The disks set the number of machines. Each has 24 GB free, so two generations in two zones need 28 query hosts, and the store needs 24 chunk hosts.

The seed was 7302. The query nodes had 8 cores and 32 GB, so each held its 9 GB of the index in memory. Some machines had AVX-512 and some only AVX2, and up to 46% of one machine's CPU time was
taken by its physical host. The cluster took 329 core-hours, of which 160 went into the first build. [The docs](../docs/performance/scale.md#one-billion-rows) have the searches' figures.

### The first build failed twice

| Step | Seconds on 96 cores, first build | On 224 cores, rebuild beside 10,000 searches/s |
| --- | --- | --- |
| Sampling and training | 147 | 92 |
| `cell-assign` | 202 | 111 |
| `cells` | 235, in the first collapse | 51 |
| `assign` | 288, with 224 more cores for its second half | 203 |
| `finish` | Stopped in the second collapse; 121 after a restart | 108 |
| Loading on the query nodes, and calibration | 116 | About 90 |

1. In `cells`, all index nodes waited for one chunk host, which had 3,000 connections and round trips of 1 to 2 s, and delivered 40 MB/s. Each read goes to a random host, so the requests in flight collect on the slowest one. Hedges
   and retries then opened further connections. A gateway now sends at most 3 transfers to each host.
2. To save time, I started 28 more index nodes on the idle query hosts. `finish` reads its spills in pieces of 110 KB, and the record host, which every read asks first, collapsed under 12,000 connections. It did not recover when those nodes were gone.
   A gateway now has at most 12 reads of records in flight.

Amazon S3 would have answered 503 in both cases. But the second also showed a product bug: the [limiter](store-limiter.md) raised its limit to 536 MB in flight while most reads timed out.

**Wrong guess: the build is a small part of the cost.** The query hosts were idle for 20 minutes, at 224 cores. `--build-only` now gives them the index role for the first build.

### What the searches showed

| Guess before the run | Result |
| --- | --- |
| `calibrate` takes 5 to 25 minutes, because one node coordinates its searches | That was fixed just before the run. It took 33 s |
| The conservative searches, each of which scans all clusters, set the p99 | They were 0.19% in the first 30 s, and 0.006% after 90 s |
| The probe sets the p99, as on 15 machines | The searches of over 100 ms waited 0.4 ms for it, and 115 ms for their rounds |
| A destroyed node is the hardest event | Nothing was refused, and 4 s had a p99 of 130 to 150 ms, while its shards moved |
| A swap that needs no second copy in RAM is harmless | It was the one large miss. See below |

- **The load of the next generation was not paced by the searches.** A node read up to 200 MB/s, its system CPU time rose from 20 to 43%, and a slow search's later rounds took 76 ms. The peer limit refused 13,818 searches.
  For 20 s after the commit, the p99 of a second was again up to 510 ms, with 0.25 hedges a search and some waits for the disks. That was not diagnosed in the run.
- **A search's cost crept up.** In 11 minutes, the scanned rows grew from 116,000 to 208,000, and fell to 145,000 with the new generation. The table had grown by 0.07%, and 6,600 rows were deleted.
- **Peer calls are over half of the CPU time.** A node's profile was flat, apart from the kernels that scan codes (30%) and the allocator (5%). The tunnels took another quarter of the node's own CPU time.

## A prediction for 4 billion rows

This is recorded before that run, as a check of the [model](../docs/sizing.md#query-cores). The cost of a scanned row is the slope between the billion-row phases with 116,000 and 195,000 rows. The other two terms are fitted to
those phases and to the 100M rows at 7,000 searches a second. So three parameters come from three points, and nothing has checked them yet.

| | 100M, 2 nodes a zone | 1 billion, 14 | Predicted: 4 billion, 25 |
| --- | --- | --- | --- |
| Scanned rows in the first minutes | 36,000 | 107,000 | 205,000 |
| Peer calls | 1.85 | 16.3 | 29 |
| CPU ms a search | 1.4 | 6.6 | 11.9 |

The question for that run: does a search stay under 100 ms at 5,000 a second with 2 million clusters and 25 owners in each zone, whose shares no longer fit in their memory, and through a destroyed node? The disks again set the size: 50 query hosts of 8 cores,
56 chunk hosts of 2, 5 record hosts of 4, the coordinator and one index host, with about 545 cores. With `--build-only` first, the steps above give an estimate of 40 minutes, or 360 core-hours.

Before the run, the chunk hosts were raised to 76, because a full disk late in the build would waste all of it. Two questions were added: where each phase's time goes on each machine, and which rate and
which kinds of traffic break the cluster first.

## 4 billion rows

The code was `1f584e95`, and the seed 7404. The cluster had 588 cores and took 612 core-hours: 297 until the first generation was published, 110 for the measured run with its ground truth, about 45 idle while the variants below
were compiled, and the rest for them and for the limits. [Another entry](time-budget.md) shows where the time went. No step failed or was repeated. The p99 was 100 ms at 2,000 searches a second, 113 to 124 ms at 5,000, 146 ms at 10,000, and 163 ms
through a destroyed node and two power losses, at a recall of at least 0.983 and 0.968. The docs have [a later run](scale-run-cell-map.md).

| At 5,000 searches/s | Predicted | Measured in the first, the second and the sixth phase |
| --- | --- | --- |
| Scanned rows | 205,000 | 183,000; 182,000; 137,000 |
| Peer calls | 29 | 23.6; 23.9; 24.1 |
| CPU ms a search | 11.9 | 13.6; 12.4; 11.8 |

The CPU time agrees better than its terms do: the model leaves out a node's fixed work, so the same search took 16.2 ms at 2,000 a second and 9.5 ms at 10,000.

| Guess before the run | Result |
| --- | --- |
| Refining from disk sets the tail, since a share no longer fits in memory | A node read about 100 blocks a second, mostly in 0.1 to 0.8 ms. Three of the 50 disks stalled for up to a second, and their nodes bypassed them |
| The write check waits 40 minutes for the id index | It took 14 s |
| The build is that of a billion rows, four times as large | **It built no cell map,** which did not fit a sixth of the indexer's 2.5 GiB, and it needed a merge pass. Nothing in the log says that the map was omitted |
| A destroyed node costs 4 s, as with a billion rows | For about 15 s, the p99 of a second was 160 to 300 ms, while the 24 other nodes of its zone loaded its 20 GB |

### Variants against the tail

A patched build without LTO changed its variant every 6 s on all nodes at once, at 5,000 searches a second on 49 nodes. The commit "Try held hedges, other hedge delays and a degraded state by steal time" has the patch, and the next one removes it.
Each figure is the median p99 of 13 or 24 single seconds, with its quartiles. The machines lost 16 to 26% of their time to steal, against 14 to 18% in the measured run.

| Variant | First run, ms | Second run, all with batches |
| --- | --- | --- |
| As before: a hedge after 4 times the median, and at least 10 ms | 185 (160 to 214) | |
| [Batches of calls](call-batches.md) | 172 (146 to 196) | 186 (176 to 204) |
| Held hedges: the late call keeps running until all its hedges have answered | 193 (162 to 208) | 196 (178 to 207) |
| Held, after twice the median and 5 ms, with 2.5 times the retry budget | 232 (179 to 302) | |
| The same, and a late peer is avoided for a quarter of the time | 233 (185 to 269) | |
| Held, after 8 times the median and 20 ms | | 211 (167 to 264) |
| Held, and a late peer is avoided for a quarter of the time | | 208 (170 to 229) |
| A node is degraded while steal exceeds its busy time | 211 (154 to 259) | |
| That, with the early held hedges; and with batches too | 221 (194 to 267); 184 (157 to 212) | |

**Wrong guess: idle cores make more hedges free.** The nodes were 15% busy, and used a fifth of their retry budget. But the zones place their shards independently, so the hedge of one call is up to one call for each of its shards,
and those go to machines that are as often slow. **Wrong guess: the slow machines are few.** The steal moved between machines within a minute, and avoiding one adds calls to the others. Only the batches, which send less, were not worse than before.

### The limits

The second run went on with batches and held hedges. Each phase had 24 s, and a recall of at least 0.956 on 50 distinct queries of each class. No answer was wrong, and no write was lost.

| Load | Answers/s | p50; p99, ms | Refused; failed |
| --- | --- | --- | --- |
| 5,000/s | 5,016 | 45; 178 | 0; 0 |
| 15,000/s | 14,988 | 72; 238 | 0; 0 |
| 20,000/s | 19,431 | 110; 430 | 13,529; 2 |
| 25,000/s | 19,251 | 139; 1,319 | 138,208; 574 |
| 5,000/s, beside 100/s with `k` = 1,000 | 4,816 | 128; **2,703** | 3,869; 480 |

The peer limit sets the ceiling, at half of the cores. **The hard case is the last line.** The table had not measured that `k`, so those searches were conservative, and the answered ones scanned 24 million rows each. Of 2,200, 917 were answered, after
a median of 24 s, 317 were refused, and 966 had no answer after 60 s. Meanwhile the nodes read 164 GB from the store in one phase, although they held every shard. That lasted for three more phases, two of which had a few other costly searches.
