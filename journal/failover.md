# The loss of a node under load

**Problem.** At 70% of its peak, a sharded table [refused 2,387 searches](sharded-live.md#faults-and-costly-searches) when a node was killed. Most refusals followed the node's removal from the view.

**Method.** 10M x 64 on four one-core nodes in two zones, with disk caches, S3 latency and writes, while a script read each node's metrics and the CPU time of its threads every second. The client and
the index node shared those cores, and compilers took the rest of the machine: the CPU time of a search varied twofold between runs. Each figure is one run. The counts show the mechanisms, and the latencies show little.

**Wrong guess:** that successors get searches for shards that they have not loaded. They decline them as designed, and no search read the store for that.

## Four causes

**The benchmark gave a node memory for 0.975 generations, not 1.3.** `--index-cache-limit` caps the whole query engine, and shards get 22/32 of it. So even a healthy node scanned some shards from its disk.

**A successor evicted the shards that it served.** It granted memory in the order of the shards, whether or not it had loaded them. At the removal its scan sections fell from 109 to 56 MB, and it scanned the rest from
its disk until the takeover had filled the memory again. When the dead node returned, they fell to 65 MB. Loaded shards now come first, and the same moments leave 99 and 104 MB.

| At 1,500 searches/s and 0.975 generations | Before | Loaded shards first |
| --- | --- | --- |
| Refused from the removal to the restart | 30 | 10 |
| Seconds of those with a p99 over 100 ms | 7 of 12 | 2 of 15 |

**The other zone did all of the dead node's work.** Its two nodes were 90 to 95% busy, and the dead node's neighbor 55 to 70%, because a search left its zone only for a failed owner. With three nodes in a zone, the other zone's scans
rise by a computed 47%. With 16 it is 9% on average, but about a fifth on the node that shares the most shards with the dead one.

| Option | Verdict |
| --- | --- |
| A longer wait before the removal | It hides the takeover from a test with a restart, and the imbalance exists before the removal too |
| The zone as a factor of the cost by calls in flight | At a high rate it sends a fifth of the calls across zones without any failure, and that traffic has a price. Not built |
| Move scans by the latency of the calls | A busy node serves its peers before its own searches, so its calls stay fast while it refuses. Not built |
| Compute the ideal shares from the placement | Other zones do not know when a successor has loaded a shard. Not built |
| An owner declines while it has a backlog | If all do, each round takes two trips. Not built |
| An owner reports the utilization of its I/O threads. Above 70%, a share that grows with the excess goes to a less busy replica | Chosen. Below that nothing crosses zones. It needs no knowledge of the failure |

| A node dies for good, at 1,700 searches/s and 1.3 generations | Without | With |
| --- | --- | --- |
| Refused in 30 s, of 50,700 | 4,116 | 305 |
| p50; p99 of the worst 5 s, ms | 44; 182 | 32; 169 |

The nodes were 70% busy before the kill, so three of them needed 93% of their cores. That bounds this cluster, whatever the balance.

**Loads took CPU time at the priority of searches.** Only their checksums and disk writes are background jobs. The reads, with their page faults, run on the I/O threads. Loading the next generation at 40 MB/s a core took nodes from 62% to over 90%
at half of the peak: 1,016 refusals in 17 s, and a worst 5 s of 381 ms. The limit of 16 MiB in flight for each core did not depend on the load.

## A swap at a billion rows

28 nodes of 8 cores answered 10,000 searches a second and were 55% busy. They had the first fix, and neither the spill nor a pacer. A destroyed node cost no refusal, and 3 s with a p99 of 140 ms. The swap was worse:

| Phase | What the nodes did | Searches |
| --- | --- | --- |
| Loading, 65 s | Each read about 200 MB/s. System time rose from 20 to 43%, which is 9 ms for each MB | The later rounds of slow searches took 76 ms, against 26. p99 of 300 ms, and 3.8% refused in the worst 30 s |
| From 4 s after the commit | The old generation's files were deleted. The cores were half idle, and a thread waited for the disk | p99 of 300 to 500 ms, and 0.25 hedges a search |

| Option for the loads | Verdict |
| --- | --- |
| Pauses between a utilization of 60% and 80%, down to 12 MB/s a thread | Landed first. These nodes would hardly have reached it, and that rate still costs them a tenth of their cores |
| No pause while the node refuses searches | One stall would start a load at full speed, which keeps the node refusing. Not built |
| A low fixed rate | Machines with cheaper reads would wait for nothing. Not built |
| From 40% on, 12 MB/s a thread, and down to 4 as the median call gets up to a fifth slower than before the load | Chosen. The rate is proportional, because a controller that halves and adds would keep probing the rate that hurts |

The deletions have a pacer of the same kind, and so do the refine sections that move from the disk into the freed memory. Scan sections on the disk do not wait, because searches need them.
**That the deletions caused the stalls is an inference** from their start, one release delay after the commit, and from the wait for the disk. **The cost:** a busy node loads a generation or a fold 3 to 9 times as slowly as the
[37 MB/s a core](busy-rebuild.md#loading) that it reached before. For that cluster, 65 s become a computed 100 to 300 s.

## On an idle machine

`benchmarks/sharded_live.py target/quick DIRECTORY --rows 15000000 --index-cores 24-31 --rate 10000 --recall-samples 100`, with all these changes, on six nodes of 4 AMD EPYC cores, without LTO. The step `faults` also had
`--live-flags=--no-rebuilds`, and `swap` had `--lifecycle-seconds 130`. The peak of 10,000 was assumed, not measured. At 5,000 a second, two of the nodes were 40 and 47% busy.

| Step | Searches a second | Refused | p99 of the worst 5 s, ms | Recall; cross-modal |
| --- | --- | --- | --- | --- |
| A killed and restarted node, and a paused one: run 1 | 7,000 | 0 | 80 | 0.953; 0.967 |
| Run 2 | 7,000 | 0 | 47 | 0.978; 0.967 |
| Run 3 | 7,000 | 0 | 48 | 0.980; 0.969 |
| A rebuild, published 64 s after its request | 5,000 | 0 | 50 | 0.977; 0.970 |

Only the paused node failed searches, 35 to 38 in a run. No answer broke a check. The old code did not run beside these, so they do not show what the pacer gains, and the billion rows were not repeated with it.
On 100M x 64, one run with only the first two causes fixed had no refusal at 4,600 a second, and 93 ms in its worst 5 s.

## What is left

- A successor gives the memory of its delta rows' entries to the new shards. Its searches then repeat on the compute pool until each file of those entries is open, which took 9 to 15% of a core for a few seconds.
- With too little memory, a successor scans the new shards from its disk, although their replicas have them in memory. It does not know that.
- A node that restarts within 10 s owns nothing while it loads. That moves some shards between the other nodes of its zone, which do not load them, so the other zone scans those too.
