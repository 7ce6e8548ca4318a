# Choosing between replicas, and the tail of a search that fans out

**Problem.** With fan-out, [the fault timeline](measurements/faults.md) had a worst 5 s of 281 to 1,556 ms, where an earlier commit
had 178 ms. The suspects were the window of rounds, the pacing of point reads and the longer calibration.

All figures are from 4M x 64 on 6 one-core nodes with S3 latency, on a machine whose other cores were busy.

## There was no regression

| One run each, at the same rate | b26263c | 0752457 |
| --- | --- | --- |
| The timeline at 2,100/s: worst 5 s; p99 of the run | 166; 78 ms | 114; 74 ms |
| One viral topic at 1,400/s: p99 | 73 ms | 71 ms |
| Overload at 9,400/s, two runs: p99 | 212; 313 ms | 389; 285 ms |

The machine's speed explains the earlier figures. The client's CPU time for the same load varied threefold between runs, and a run at 70% of a
peak that was found a minute earlier can be saturated. So the variants below were compared **inside one run**: a patched binary changed its
variant every 2 s, on all nodes at once, and the first 0.5 s of each period were dropped.

## Where slow searches wait

A trace of each search over 90 ms split it into the start queue, the probe, the window, each round and the rescoring. At 2,800/s:

- **The rounds were the largest part of nine in ten,** in nearly all slow seconds. I had expected the rescoring, because 1% of the answers wait
  for the store. It is the largest part of 2 to 10 slow searches a second.
- **One node was 97% busy while another was at 60%.** Rendezvous hashing had given them 47 and 18 MB of scan sections. The choice by calls in flight
  equalized the calls, but nearly every round calls every peer anyway, and a peer that was already chosen got all further shards too.
- **Most peers were often penalized.** Each node hedged 35 calls a second, after stalls of 10 ms, and each hedge moved that peer's share to its
  replicas for 0.5 s. That is the loss of a node, at the load at which the cluster can least afford it.

## Options

One node of six is dead, at 2,900/s, with about 17,000 searches for each variant:

| Variant | p50 | p90 | p99 ms |
| --- | --- | --- | --- |
| Before | 60 | 135 | 236 |
| A cost factor for each peer, which rises with each answer that is slower than the median and falls with the others | 31 | 126 | 251 |
| A penalty of 4 times the peer's silence, in place of 0.5 s | 34 | 99 | 187 |
| Both (chosen) | 23 | 50 | 98 |

The variants always ran in this order, so each inherited the backlog of the one before it.

| Option that was not built | Reason |
| --- | --- |
| Equal shares without zones | A shard can [lose both loaded replicas](zones.md#options) |
| An owner reports its CPU load | It needs a new field, and CPU time is not simulated. The latency is known already, and includes the link |
| The owner with the lowest recent latency | All coordinators would switch at once. The factor integrates instead, and the calls in flight dither it |
| A busy coordinator passes its resident shards to their replicas | By the profile, a call costs it about as much as the scan |

## Owners that are loading

A successor declines a shard until it has loaded it, and each decline cost the round a second trip. A coordinator now remembers it for 0.25 s.
In `replica_serves_a_shard_until_the_successor_of_a_dead_owner_has_loaded_it`, 40 searches then take 304 ms instead of 552, against 302 before the
failure. It was not timed by itself on real processes.

## A slow disk

A node scanned its own shards without a hedge, behind the scans that its peers had abandoned. In the second in which the disk became slow,
the p99 was 1,794 ms, and in other runs searches timed out. The node is now one more owner of a shard that it reads from disk, so the hedge, the
penalty and the degraded state apply as to a peer. And a dropped call is cancelled at the peer, which skips its job if that has not begun. The
two changes were not measured apart.

An owner that declines while its pool has a backlog would need no cancellation. But the 20 jobs that arrive before the backlog shows are seconds of work.

## The second of a swap

The slow searches began 0.25 s after the swap, when the old generation's memory is handed over. Each node then moved its refine sections from
the disk cache into memory, with one blocking thread of normal priority for each section. One background job now reads them. That second had
a p99 of 191 ms before and 81 ms after, in one run each at 2,400/s. Its reads do not count as slow, or their wait for the core would degrade the node.

## The timeline afterwards

The commits before and after ran alternately, each at 70% of its own peak, with two clusters side by side on an otherwise idle virtual machine.
Its CPUs waited for the host for under 1 s in each run of the first pair, 25 s in the second, and 19 s and 143 s in the third.

| | 0752457 | 841cf56 |
| --- | --- | --- |
| Fan-out: peak | 3,875; 3,500; 3,125 | 2,875; 4,000; 2,750 |
| Worst 5 s, ms | 356; 520; 368 | 319; 485; 378 |
| Refused | 2.4%; 6.4%; 1.9% | 0.01%; 16%; 0.2% |
| Timeouts on the node with the slow disk | 13; 57; 17 | 0; 0; 0 |
| Whole index: peak | 11,500; 9,500; 10,000 | 11,500; 9,000; 8,500 |
| Worst 5 s, ms | 134; 153; 142 | 154; 138; 149 |
| Refused | 5.0%; 2.7%; 3.8% | 2.1%; 0.3%; 5.2% |
| Overload with fan-out: answers a second; p99 ms | 4,260; 4,066 and 257; 270 | 4,687; 3,425 and 170; 204 |
| Overload with the whole index, the same | 9,921; 11,608 and 189; 109 | 9,916; 7,704 and 86; 105 |
| Viral topic: offered; p99 ms | 1,400; 1,400 and 260; 326 | 2,100; 1,400 and 418; 247 |

**The worst 5 s did not improve.** Only the slow disk's timeouts and the overload's p99 changed beyond the noise. The gain that a fixed rate showed does not
appear, and these runs cannot say why: a better balance also raises the peak of which 70% is offered, and the peak varied by more than the 16% that are spare. They
do not exclude a lower peak either. A comparison needs a fixed rate, one cluster at a time, and cores that no other tenant shares.

## What is left

A search has 3 to 8 rounds, and each passes through the runtime's queue about six times. So the latency rises steadily from 80% of the CPU, long before
the throughput ends. One lost node of six takes 70% of the peak to 84%, and whatever else happens then has the remaining 16%. About half of a calibration's
CPU time was on the I/O threads, in TLS, serialization and planning; only the planning has moved since. Fewer rounds and fewer bytes are
[the next step](zones.md#what-is-left).
