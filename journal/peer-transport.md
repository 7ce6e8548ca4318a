# Peer transport and membership

## Authentication

The first plan was a challenge and response with an HMAC of a shared secret. That authenticates the handshake only, and
leaves vectors in the clear behind TCP's 16-bit checksum. Adding a MAC to each frame would have been a home-made record
layer. `rustls` is in the build already for S3, so the secret is a self-signed certificate with its key, and peers use
mutual TLS. The handshake is the library's, and the module is 70 lines. Plain TCP was not measured.

## Coalescing

Tokio runs a task that was just woken next, so the connection's task would send each frame with its own system call. It
therefore yields once before it flushes.

`cargo run --release -p vlake-cluster --example call_rate`: 1 KiB echo calls a second, closed loop, one thread at each end,
on two cores of a busy Zen 5 virtual machine, three alternating runs.

| Callers | Flush at once | Yield, then flush |
| --- | --- | --- |
| 1 | 6,500 to 8,400 | 5,400 to 9,200 |
| 8 | 83,000 to 90,000 | 33,000 to 60,000 |
| 64 | 86,000 to 96,000 | 154,000 to 209,000 |

I expected the yield to win everywhere. With 8 callers it loses. My reading is that all 8 then travel as one batch, so the
two threads take turns and each batch pays two wake-ups, which are most of the 110 to 190 µs of a lone call on this
machine. Flushing at once stops at about 90,000 calls however many callers wait. A loaded node is short of CPU and not of
100 µs, so the yield stays.

Calls of 4 MiB move about 0.6 GB/s each way. That is 7 ms during which a query behind one would wait, so requests above
128 KiB use a second connection.

## Membership

Gossip would add a second protocol and a seed list. The store is already the one thing that all nodes share.

- A heartbeat's name is the address, and its body is empty. A round is one put and one listing at any cluster size.
  Roles and state in the body would cost 200 reads a round at 200 nodes, so they travel in pings.
- Heartbeats are too slow to detect a failure. Pinging every peer every 250 ms would be 160,000 pings a second at 200
  nodes. Instead a call that stays unanswered for 100 ms triggers a ping, and healthy peers are pinged in rotation: 20
  pings a second for each node (`idle_traffic_of_a_node_is_bounded_in_a_cluster_of_200`). A peer in use is suspected
  within 0.6 s, and at once if its connection closes.
- Suspicion only reorders the two owners of a key. Keys move after 10 s, so that a pause does not cause a reload.
- After an outage of the store all heartbeats are old. The first node back would see itself alone and load every shard.
  So the first listing after a failed one removes nobody.

## The cost of fan-out

10M x 64, 6 nodes of one core, 4,000 searches/s, from `perf`. Microseconds a search; the machine's other cores were busy.

| | Index | Kernel | Allocator, copies | Runtime | TLS | Serialization |
| --- | --- | --- | --- | --- | --- | --- |
| Each node holds the whole index | 488 | 78 | 68 | 12 | 3 | 3 |
| Fan-out, 10 calls a search | 500 | 279 | 143 | 63 | 36 | 33 |

I expected a busy node to batch by itself through the yield above. It does not: the kernel's share was 305 µs at half the
rate. So a node with 8 searches in flight now holds its requests for a tick that all connections share, and the owner
answers a batch with one write. The index's time varied twofold between runs, so only ratios compare: the kernel took 0.75
of the index's time without the tick and 0.23 with it. The p50 rose from 18 to 26 ms.

On real machines the limits were different, and each showed only there:

| Setup, 10,000 searches/s, no writes | Finding | Change |
| --- | --- | --- |
| 100M rows, 16 nodes: p50 60 ms | 224 KB a search, 140 MB/s each way on every node. Two thirds were the scores and radii of 24,000 cells | Scores are 16-bit offsets from the cluster's, also in a local search, so that results stay identical. Radii take one byte on the wire, losslessly. That halves those lists; it was not measured by itself |
| 1 billion rows, 32 nodes: p50 115 ms, p99 260 ms | A connection had one call in each 2 ms tick | The tick grows with the cluster. At 8 ms: p50 84 ms, p99 180 ms, although a rebuild was training meanwhile |

What is left is 50 calls a search. [Zones](zones.md) cap a round at half the nodes. An owner that drops cells below a
threshold from the coordinator would remove most of the bytes; that was not built.

## No timer, and the sender writes

With [two rounds a search](seed-round.md), a tick of 2 to 8 ms in each would be a large part of the latency, and fewer calls would share
it. The tick is gone. Three ways to write a frame were compared on 5M x 64, with four nodes of one core on loopback and no writes, one
run each. A node that holds the whole index took 1.03 ms of CPU a search at 1,000 a second, and 0.56 ms at 6,000. The build had no
link-time optimization.

| Who writes the frame | CPU ms at 1,000/s | For each call, µs | CPU ms at 6,000/s | For each call, µs | Answered of 6,000/s |
| --- | --- | --- | --- | --- | --- |
| The connection's task, after a yield | 1.95 | 181 | 0.83 | 60 | 4,834 |
| The sender (chosen) | 1.73 | 134 | 0.69 | 29 | 5,688 |
| The sender, unless a trial shows that the task's writes carry several frames | 2.00 | 191 | 0.86 | 67 | 4,671 |

**Wrong guess:** that a saturated node needs the batching, as the echo above did. A real call has a scan between two frames, so the
handover to the task costs more than the shared writes save.

The cost of a call includes the owner's preparation of the query. At a low rate it is still five times the saturated one, and a local search
doubles too: each wake-up finds cold caches. Allocation and copies were a seventh of the profile, so a thread now keeps its buffers between
rounds; that change was not measured by itself. Sending the prepared query, which would save the owner its projection, was not tried.

## What bounds 16,000 searches a second

On 8 virtual machines of 8 cores with 2.5M x 768, a round took 7 to 25 ms while a third of the CPU time was idle. TCP's own round trip
was 4 to 15 ms, against 2 ms without load. Each machine passes 100 MB/s and 40,000 packets a second each way through a tunnel in user
space, whose two threads took 1.2 to 1.4 cores. The slowest machine needed 1.6 times the CPU time of the fastest for about the same calls, and each
round waits for it. Three changes were tried at 16,000 a second, in runs of 12 to 20 s. Runs of one set-up differ by a third in the p99.

| Change | Effect on the traffic | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None, without writes | | 48; 58; 59 | 118; 130; 138 |
| The query as 16-bit integers | Two fifths fewer bytes | 65; 56 | 213; 143 |
| Nagle's algorithm, so that calls share packets | A fifth of the packets | 39; 48; 43 | 85; 155; 131 |
| Both | | 46 | 98 |
| None, with writes | | 68; 59 | 186; 163 |
| Nagle's algorithm | | 56; 48 | 186; 120 |
| No limit on the rounds in flight | No refusals, against 0.1 to 2.5% | 55; 57 | 136; 154 |

None was kept. Half the bytes gained nothing, and would have cost the precision that near-duplicates need. Shared packets lower the median by a fifth,
but not reliably the p99, and at a low rate a call would wait for a delayed acknowledgement. The limit is what prevents a collapse in an overload.
**Wrong guess:** that the query vector, two thirds of all bytes, was the bottleneck.

What does help is a choice. With two owners for each shard, 7 of the same machines served 16,000 a second at a p99 of 96 ms, with 6.0 calls a search, because
a slow machine then gets fewer calls. One zone has one copy by definition. Giving its spare memory to a second copy is the next thing to try.

Two causes were vlake's own:

| Cause | Evidence | Change |
| --- | --- | --- |
| A commit did not wait for the push of its file beyond 100 ms | 2% of the searches waited for the file, and those over 100 ms spent 53 ms on that | It waits 500 ms, like a delta. That stage fell to 0, and an append takes about 60 ms longer |
| The load's model was trained on half of the rows | Its clusters were 1.9 times too large, and a rebuild began in the middle of the runs | See [restarts of a build](bulk-load.md#restarts-of-a-build) |

## A store that rejects writes

MinIO's drive filled up during a run. Every heartbeat failed, every node took all others for cut off from the store, and each tried to serve the
whole index from the store: 99.9% of the searches were refused, although all data could be read and all nodes were warm.

| Option | Verdict |
| --- | --- |
| A peer without a heartbeat is only the last choice | A sole owner that is really cut off would hold each search for a second. |
| It is unreachable unless the node's own last heartbeat failed too | Heartbeats are 5 s apart, so the collapse would still last that long. |
| It is unreachable once the node's own *later* heartbeat has succeeded, which is sent at once | Chosen. |

## Connections and heartbeats as built

A node has up to three connections to a peer: for scans, for requests above 128 KiB, and for all other calls. So commits,
probes and pings never wait behind scans or pushed files.

A node whose heartbeat fails tells its peers, which then write theirs at once. If that succeeds, they count the node as unreachable.
If it fails too, the store is at fault, and all keep serving their shards. So searches continue on a store that is full.

A node deletes its heartbeat when it leaves. A caller cancels a scan that it no longer needs.
